package io.fenceline.transport.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Reads what a {@link CompactWriter} wrote. Malformed input throws {@link
 * IllegalArgumentException}, and never allocates more elements than it has bytes. Not thread-safe.
 */
public final class CompactReader {
  private final byte[] bytes;
  private final List<? extends Attachment> attachments;
  private int position;

  public CompactReader(byte[] bytes, int offset, List<? extends Attachment> attachments) {
    this.bytes = bytes;
    this.attachments = attachments;
    position = offset;
  }

  long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw describeError("an unterminated integer");
  }

  long readSigned() {
    long value = readUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a number of bytes or elements, each of which takes at least one byte. */
  int readCount() {
    long count = readUnsigned();
    if (count < 0 || count > bytes.length - position) {
      throw describeError("count=" + count);
    }
    return (int) count;
  }

  byte[] readBytes() {
    int byteCount = readCount();
    position += byteCount;
    return Arrays.copyOfRange(bytes, position - byteCount, position);
  }

  String readString() {
    int byteCount = readCount();
    position += byteCount;
    return new String(bytes, position - byteCount, byteCount, StandardCharsets.UTF_8);
  }

  /** Consumes the next byte if it is zero, and returns whether it was. */
  boolean skipZeroByte() {
    boolean isZero = position < bytes.length && bytes[position] == 0;
    position += isZero ? 1 : 0;
    return isZero;
  }

  /**
   * Returns the value of a {@code key} that has just been read, which must be in {@code values}.
   */
  <K, V> V getValue(Map<K, V> values, K key) {
    V value = values.get(key);
    if (value == null) {
      throw describeError("'%s' in place of one of %s".formatted(key, values.keySet()));
    }
    return value;
  }

  Attachment readAttachment() {
    long index = readUnsigned();
    if (index < 0 || index >= attachments.size()) {
      throw describeError("attachment index %d of %d".formatted(index, attachments.size()));
    }
    return attachments.get((int) index);
  }

  IllegalArgumentException describeError(String problem) {
    return new IllegalArgumentException(
        "Malformed value of %d bytes: %s before offset %d"
            .formatted(bytes.length, problem, position));
  }
}
