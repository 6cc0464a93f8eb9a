package io.fenceline.store.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** One copy of a blob: its header, and the offset of its content in a pack file. */
record PackRecord(RecordHeader header, PackFile pack, long contentOffset) {
  private static final int CHUNK_BYTE_COUNT = 256 << 10;

  /**
   * Streams the content from {@code channel}, which is open on the pack. A truncated tail is zeros.
   */
  void copyContent(FileChannel channel, OutputStream output) throws IOException {
    byte[] chunk = new byte[Math.min(CHUNK_BYTE_COUNT, header.byteCount())];
    for (int offset = 0; offset < header.byteCount(); offset += chunk.length) {
      int length = Math.min(chunk.length, header.byteCount() - offset);
      ByteBuffer buffer = ByteBuffer.wrap(chunk, 0, length);
      PackFile.fillBuffer(channel, buffer, contentOffset + offset);
      Arrays.fill(chunk, buffer.limit(), length, (byte) 0);
      output.write(chunk, 0, length);
    }
  }

  byte[] readContent() throws IOException {
    byte[] content = new byte[header.byteCount()];
    try (FileChannel channel = pack.openForReading()) {
      PackFile.fillBuffer(channel, ByteBuffer.wrap(content), contentOffset);
    }
    return content;
  }

  boolean isIntact() throws IOException {
    var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    try (FileChannel channel = pack.openForReading()) {
      copyContent(channel, output);
    } catch (NoSuchFileException _) {
      return false;
    }
    return (int) output.getChecksum().getValue() == header.checksum();
  }
}
