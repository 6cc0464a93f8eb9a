package io.fenceline.core;

/** Consecutive bytes of a blob. */
public record ByteRange(int offset, int byteCount) {
  public int getEnd() {
    return offset + byteCount;
  }
}
