package io.fenceline.store.disk;

import io.fenceline.core.ByteRange;
import io.fenceline.core.disk.PacedDisk;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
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
  long getHeaderOffset() {
    return contentOffset - header.encode(pack.packId()).length;
  }

  long getEndOffset() {
    return contentOffset + header.byteCount();
  }

  /** Streams the content from {@code reader}, which reads the pack. */
  void copyContent(PackFile.PositionalReader reader, OutputStream output) throws IOException {
    copyRanges(reader, List.of(new ByteRange(0, header.byteCount())), output);
  }

  /** As the static method, from {@code reader}, which reads the pack. */
  void copyRanges(PackFile.PositionalReader reader, List<ByteRange> ranges, OutputStream output)
      throws IOException {
    copyRanges(
        (buffer, offset) -> reader.read(buffer, contentOffset + offset),
        header.byteCount(),
        ranges,
        output);
  }

  /**
   * Streams concatenated ranges of the content that {@code reader} has from offset 0. Bytes that it
   * lacks, and those from {@code contentByteCount} on, are zeros.
   */
  static void copyRanges(
      PackFile.PositionalReader reader,
      int contentByteCount,
      List<ByteRange> ranges,
      OutputStream output)
      throws IOException {
    int byteCount = ranges.stream().mapToInt(ByteRange::byteCount).sum();
    byte[] chunk = new byte[Math.min(PagedContent.TILE_BYTE_COUNT, byteCount)];
    int filledByteCount = 0;
    for (ByteRange range : ranges) {
      for (int offset = range.offset(), length; offset < range.getEnd(); offset += length) {
        if (filledByteCount == chunk.length) {
          output.write(chunk);
          filledByteCount = 0;
        }
        length = Math.min(chunk.length - filledByteCount, range.getEnd() - offset);
        int storedLength = Math.clamp(contentByteCount - offset, 0, length);
        ByteBuffer buffer = ByteBuffer.wrap(chunk).slice(filledByteCount, storedLength);
        PackFile.fillBuffer(reader, buffer, offset);
        Arrays.fill(chunk, filledByteCount + buffer.limit(), filledByteCount + length, (byte) 0);
        filledByteCount += length;
      }
    }
    output.write(chunk, 0, filledByteCount);
  }

  /** Reads for background work. Bytes that the file lacks are zeros. */
  byte[] readContent(PacedDisk disk) throws IOException {
    var output = new FastByteArrayOutputStream(header.byteCount());
    copyInBackground(disk, output);
    return output.array;
  }

  boolean isIntact(PacedDisk disk) throws IOException {
    var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    copyInBackground(disk, output);
    return (int) output.getChecksum().getValue() == header.checksum();
  }

  private void copyInBackground(PacedDisk disk, OutputStream output) throws IOException {
    if (header.isLarge()) {
      disk.copyRange(
          pack.path(), contentOffset, header.byteCount(), header.selectCaching(), output);
    } else {
      try (FileChannel channel = pack.openForReading()) {
        copyContent(channel::read, output);
      }
    }
  }
}
