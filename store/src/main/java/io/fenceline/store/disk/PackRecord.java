package io.fenceline.store.disk;

import io.fenceline.core.ByteRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** One copy of a blob: its header, and the offset of its content in a pack file. */
record PackRecord(RecordHeader header, PackFile pack, long contentOffset) {
  private static final int CHUNK_BYTE_COUNT = 256 << 10;

  /** Streams the content from {@code channel}, which is open on the pack. */
  void copyContent(FileChannel channel, OutputStream output) throws IOException {
    copyRanges(channel, List.of(new ByteRange(0, header.byteCount())), output);
  }

  /**
   * Streams concatenated ranges of the content. Bytes that the record or the file lacks are zeros.
   */
  void copyRanges(FileChannel channel, List<ByteRange> ranges, OutputStream output)
      throws IOException {
    int byteCount = ranges.stream().mapToInt(ByteRange::byteCount).sum();
    byte[] chunk = new byte[Math.min(CHUNK_BYTE_COUNT, byteCount)];
    int filledByteCount = 0;
    for (ByteRange range : ranges) {
      for (int offset = range.offset(), length; offset < range.getEnd(); offset += length) {
        if (filledByteCount == chunk.length) {
          output.write(chunk);
          filledByteCount = 0;
        }
        length = Math.min(chunk.length - filledByteCount, range.getEnd() - offset);
        int storedLength = Math.clamp(header.byteCount() - offset, 0, length);
        ByteBuffer buffer = ByteBuffer.wrap(chunk).slice(filledByteCount, storedLength);
        PackFile.fillBuffer(channel::read, buffer, contentOffset + offset);
        Arrays.fill(chunk, filledByteCount + buffer.limit(), filledByteCount + length, (byte) 0);
        filledByteCount += length;
      }
    }
    output.write(chunk, 0, filledByteCount);
  }

  byte[] readContent() throws IOException {
    byte[] content = new byte[header.byteCount()];
    try (FileChannel channel = pack.openForReading()) {
      PackFile.fillBuffer(channel::read, ByteBuffer.wrap(content), contentOffset);
    }
    return content;
  }

  boolean isIntact() throws IOException {
    var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    try (FileChannel channel = pack.openForReading()) {
      copyContent(channel, output);
    }
    return (int) output.getChecksum().getValue() == header.checksum();
  }
}
