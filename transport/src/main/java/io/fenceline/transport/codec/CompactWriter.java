package io.fenceline.transport.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the bytes and attachments of one encoded value. Not thread-safe. */
public final class CompactWriter {
  private static final int INITIAL_BYTE_COUNT = 256;
  private static final int MAX_VARINT_BYTE_COUNT = 10;

  private final List<Attachment> attachments = new ArrayList<>();
  private byte[] buffer = new byte[INITIAL_BYTE_COUNT];
  private int position;

  public void writeByte(int value) {
    reserveBytes(1);
    buffer[position++] = (byte) value;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, position);
  }

  public List<Attachment> getAttachments() {
    return attachments;
  }

  void writeUnsigned(long value) {
    reserveBytes(MAX_VARINT_BYTE_COUNT);
    long remainder = value;
    while ((remainder & ~0x7fL) != 0) {
      buffer[position++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    buffer[position++] = (byte) remainder;
  }

  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  void writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, position, bytes.length);
    position += bytes.length;
  }

  void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  void writeAttachment(Attachment attachment) {
    writeUnsigned(attachments.size());
    attachments.add(attachment);
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > buffer.length - position) {
      buffer = Arrays.copyOf(buffer, Math.toIntExact(2L * buffer.length + byteCount));
    }
  }
}
