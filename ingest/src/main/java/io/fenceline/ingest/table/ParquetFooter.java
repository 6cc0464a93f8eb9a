package io.fenceline.ingest.table;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import java.util.Objects;

/**
 * Reads a Parquet file's footer, and refuses concatenated files: the last footer's offsets would
 * address the first file's pages. Thread-safe.
 */
final class ParquetFooter {
  /** "PAR1PAR1": the end of one file and the start of another. */
  private static final long BOUNDARY_MAGIC = 0x50415231_50415231L;

  private static final int MAGIC_BYTE_COUNT = 4;
  private static final int SCAN_BYTE_COUNT = 1 << 16;

  private ParquetFooter() {}

  static FileMetaData readFooter(SourceFile file) throws IOException {
    FilePrefix input;
    try (SeekableByteChannel channel = file.content().openChannel()) {
      input = new FilePrefix(file, channel.size());
    }
    FileMetaData footer = decodeFooter(input);
    checkSingleFile(
        input,
        footer.rowGroups().stream()
            .filter(group -> group.numRows() > 0)
            .flatMap(group -> group.columns().stream())
            .toList());
    return footer;
  }

  /**
   * The last file's pages precede its footer, which bounds its start offset. For a single file,
   * that bound is only the size of its indexes, bloom filters and padding.
   */
  private static void checkSingleFile(FilePrefix input, List<ColumnChunk> chunks)
      throws IOException {
    long pagesEndOffset = chunks.stream().mapToLong(ParquetFooter::getEndOffset).max().orElse(0);
    long scanEndOffset = readFooterOffset(input) - pagesEndOffset + MAGIC_BYTE_COUNT;
    long lastBytes = 0;
    for (long offset = 0; offset < scanEndOffset; ) {
      ByteBuffer bytes =
          input.readRange(offset, Math.clamp(scanEndOffset - offset, 0, SCAN_BYTE_COUNT));
      while (bytes.hasRemaining()) {
        lastBytes = (lastBytes << Byte.SIZE) | Byte.toUnsignedLong(bytes.get());
        offset++;
        long startOffset = offset - MAGIC_BYTE_COUNT;
        if (lastBytes == BOUNDARY_MAGIC && isLastFileStart(input.file(), startOffset, chunks)) {
          throw input
              .file()
              .createError(
                  "this is a concatenation of Parquet files, one of which starts at byte %d. Pass them as separate files"
                      .formatted(startOffset));
        }
      }
    }
  }

  /** A value can contain the magic, so a footer must precede it and the pages must follow it. */
  private static boolean isLastFileStart(SourceFile file, long offset, List<ColumnChunk> chunks) {
    try {
      for (ColumnChunk chunk : chunks) {
        ParquetPageCursor.readHeader(
            file, offset + chunk.chunkStartOffset(), offset + getEndOffset(chunk));
      }
      // The library accepts a footer without fields. A real one has a root element and a column.
      return decodeFooter(new FilePrefix(file, offset)).schema().size() > 1;
    } catch (IOException | RuntimeException e) {
      // A failed upload is not lost here, because it also fails the file's content hash.
      return false;
    }
  }

  private static FileMetaData decodeFooter(FilePrefix input) throws IOException {
    long magicOffset = input.length() - MAGIC_BYTE_COUNT;
    if (input.readRange(magicOffset, MAGIC_BYTE_COUNT).getInt() != (int) BOUNDARY_MAGIC) {
      throw new IOException("it does not end with PAR1, so it is truncated or encrypted");
    }
    long offset = readFooterOffset(input);
    return HardwoodInternals.readFooter(
        input.readRange(offset, Math.toIntExact(magicOffset - Integer.BYTES - offset)));
  }

  private static long readFooterOffset(FilePrefix input) throws IOException {
    long lengthOffset = input.length() - MAGIC_BYTE_COUNT - Integer.BYTES;
    return lengthOffset
        - input.readRange(lengthOffset, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  private static long getEndOffset(ColumnChunk chunk) {
    return chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize();
  }

  /** The first {@code length} bytes of {@code file}. */
  private record FilePrefix(SourceFile file, long length) {
    ByteBuffer readRange(long offset, int byteCount) throws IOException {
      Objects.checkFromIndexSize(offset, byteCount, length);
      ByteBuffer range = ByteBuffer.allocate(byteCount);
      file.readFully(offset, range);
      return range;
    }
  }
}
