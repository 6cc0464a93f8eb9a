package io.fenceline.store.disk;

import java.nio.ByteBuffer;

/** Replaces the header of a record whose blocks are freed. See docs/formats/store.md. */
final class GapHeader {
  static final int BYTE_COUNT = 16;

  private GapHeader() {}

  /** {@code gapByteCount} is the size of the record with its header. */
  static ByteBuffer encode(long packId, int gapByteCount) {
    ByteBuffer buffer = ByteBuffer.allocate(BYTE_COUNT).putLong(~packId).putInt(gapByteCount);
    return buffer.putInt(RecordHeader.computeChecksum(buffer.slice(0, buffer.position()))).flip();
  }

  /** Returns the size of the gap at the start of {@code buffer}, or 0 without an intact header. */
  static int decode(ByteBuffer buffer, long packId) {
    if (buffer.limit() < BYTE_COUNT) {
      return 0;
    }
    int gapByteCount = buffer.getInt(Long.BYTES);
    return encode(packId, gapByteCount).equals(buffer.slice(0, BYTE_COUNT)) ? gapByteCount : 0;
  }
}
