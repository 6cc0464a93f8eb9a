package io.fenceline.ingest.table;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides one flat column into ranges of rows, reading only its page headers. Not thread-safe.
 *
 * <p>Invariant: the pages taken from a row group hold exactly its rows, so columns stay aligned.
 */
final class ParquetPageCursor {

  private static final int MIN_HEADER_READ_BYTES = 256;
  private static final int MAX_HEADER_READ_BYTES = 16 << 20;

  private final SourceFile file;
  private final ColumnSchema column;
  private final long maxWindowByteCount;
  private final Iterator<RowGroup> rowGroups;
  private ParquetPage.@Nullable Source source;
  private long offset;
  private long endOffset;
  private long unreadGroupRowCount;
  private @Nullable ParquetPage dictionary;
  private @Nullable ParquetPage page;
  private int pageRow;
  private @Nullable ParquetWindow window;
  private int windowRow;

  ParquetPageCursor(
      SourceFile file, ColumnSchema column, List<RowGroup> rowGroups, long maxWindowByteCount) {
    this.maxWindowByteCount = maxWindowByteCount;
    this.file = file;
    this.column = column;
    this.rowGroups = rowGroups.iterator();
  }

  /** Returns the next {@code rowCount} rows, which the row groups must have. */
  ParquetRange readRange(int rowCount) throws IOException {
    List<ParquetRange.Slice> slices = new ArrayList<>();
    for (int missingCount = rowCount; missingCount > 0; ) {
      if (window == null || windowRow == window.getRowCount()) {
        window = openWindow(missingCount);
        windowRow = 0;
      }
      int sliceRowCount = Math.min(missingCount, window.getRowCount() - windowRow);
      slices.add(new ParquetRange.Slice(window, windowRow, sliceRowCount));
      windowRow += sliceRowCount;
      missingCount -= sliceRowCount;
    }
    return new ParquetRange(rowCount, slices);
  }

  /** A window of {@code minRowCount} rows belongs to one chunk, so it retains nothing. */
  private ParquetWindow openWindow(int minRowCount) throws IOException {
    while (page == null || pageRow == page.getRowCount()) {
      advancePage();
    }
    long fittingRowCount = page.getRowCount() * maxWindowByteCount / page.estimateByteCount();
    int rowCount =
        (int) Math.min(Math.max(fittingRowCount, minRowCount), page.getRowCount() - pageRow);
    pageRow += rowCount;
    return new ParquetWindow(page, pageRow - rowCount, rowCount);
  }

  private void advancePage() throws IOException {
    while (source == null || unreadGroupRowCount == 0) {
      openRowGroup(rowGroups.next());
    }
    ParquetPageHeader header = readHeader(file, offset, endOffset);
    offset += header.headerByteCount();
    if (header.layout() instanceof ParquetPageHeader.Dictionary) {
      dictionary = new ParquetPage(source, header, offset, null);
    } else {
      page = new ParquetPage(source, header, offset, dictionary);
      pageRow = 0;
      unreadGroupRowCount -= page.getRowCount();
    }
    offset += header.storedByteCount();
    if (offset > endOffset || unreadGroupRowCount < 0) {
      throw new IOException("a page of column '%s' exceeds its row group".formatted(column.name()));
    }
    // Waits for a page that is still being uploaded, so that the task that decodes it does not.
    file.readFully(offset - 1, ByteBuffer.allocate(1));
  }

  private void openRowGroup(RowGroup group) {
    ColumnChunk chunk = group.columns().get(column.columnIndex());
    CompressionCodec codec = chunk.metaData().codec();
    if (codec == CompressionCodec.LZO) {
      throw file.createError(
          "the compression %s is not supported. Write the file with snappy, zstd, lz4, brotli or gzip"
              .formatted(codec));
    }
    source =
        new ParquetPage.Source(
            file, column, codec, chunk.metaData().totalUncompressedSize(), maxWindowByteCount);
    offset = chunk.chunkStartOffset();
    endOffset = offset + chunk.metaData().totalCompressedSize();
    unreadGroupRowCount = group.numRows();
    dictionary = null;
  }

  /** A header does not state its length, and its statistics can hold long strings. */
  static ParquetPageHeader readHeader(SourceFile file, long offset, long endOffset)
      throws IOException {
    for (int maxByteCount = MIN_HEADER_READ_BYTES; ; maxByteCount *= 16) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(endOffset - offset, 0, maxByteCount));
      file.readFully(offset, bytes);
      try {
        return HardwoodInternals.readPageHeader(bytes);
      } catch (EOFException e) {
        if (bytes.capacity() < maxByteCount || maxByteCount >= MAX_HEADER_READ_BYTES) {
          throw e;
        }
      }
    }
  }
}
