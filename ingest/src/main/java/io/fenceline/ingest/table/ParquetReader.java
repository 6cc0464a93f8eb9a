package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Reads the flat columns of a Parquet file. Pages are decoded ahead, on a pool for all files. */
final class ParquetReader implements FormatReader {
  /** Referenced, because an unreferenced logger is collected with its level. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private static final HardwoodContext DECODER_POOL = HardwoodContext.create();

  private static final long MAX_BATCH_BYTE_COUNT = 32 << 20;

  private final SourceFile file;
  private final ParquetFileReader reader;
  private final List<String> columnNames;
  private @Nullable ColumnReaders columnReaders;
  private long nextRowIndex;

  private ParquetReader(SourceFile file, ParquetFileReader reader) {
    this.file = file;
    this.reader = reader;
    columnNames =
        reader.getFileSchema().getColumns().stream()
            .map(column -> String.join(".", column.fieldPath().elements()))
            .toList();
  }

  static ParquetReader open(SourceFile file) throws IOException {
    return new ParquetReader(file, ParquetFileReader.open(new UnmappedFile(file), DECODER_POOL));
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    long fileRowCount = reader.getFileMetaData().numRows();
    if (columnReaders == null && fileRowCount > 0) {
      columnReaders = openColumns(columnIndexes, Math.min(maxRowCount, computeMaxBatchRowCount()));
    }
    if (columnReaders == null || !columnReaders.nextBatch()) {
      if (nextRowIndex != fileRowCount) {
        throw file.createError(
            "the pages hold %d rows, but the footer says %d".formatted(nextRowIndex, fileRowCount));
      }
      return null;
    }
    long firstRowIndex = nextRowIndex;
    nextRowIndex += columnReaders.getRecordCount();
    IntFunction<String> locator = row -> file.describeRow(firstRowIndex + row);
    Map<Integer, ParquetColumn> columns = new HashMap<>();
    for (int index : columnIndexes) {
      columns.put(
          index, new ParquetColumn(columnReaders.getColumnReader(columnNames.get(index)), locator));
    }
    return new SourceChunk(
        columnReaders.getRecordCount(),
        index -> requireNonNull(columns.get(index)).decodeColumn(),
        locator);
  }

  @Override
  public void close() throws IOException {
    if (columnReaders != null) {
      columnReaders.close();
    }
    reader.close();
  }

  /** Keeps a batch of long strings small. */
  private int computeMaxBatchRowCount() {
    long rowCount = reader.getFileMetaData().numRows();
    long byteCount =
        reader.getFileMetaData().rowGroups().stream().mapToLong(RowGroup::totalByteSize).sum();
    return Math.clamp(rowCount / (1 + byteCount / MAX_BATCH_BYTE_COUNT), 1, Integer.MAX_VALUE);
  }

  private ColumnReaders openColumns(List<Integer> columnIndexes, int batchRowCount) {
    for (int index : columnIndexes) {
      ColumnSchema column = reader.getFileSchema().getColumn(index);
      if (column.maxRepetitionLevel() > 0 || column.fieldPath().elements().size() > 1) {
        throw FormatReader.createTypeError(file, columnNames.get(index), "list, map or struct");
      }
      if (!ParquetColumn.isSupported(column)) {
        throw FormatReader.createTypeError(file, columnNames.get(index), column.logicalType());
      }
    }
    String[] names = columnIndexes.stream().map(columnNames::get).toArray(String[]::new);
    return reader
        .buildColumnReaders(ColumnProjection.columns(names))
        .batchSize(batchRowCount)
        .build();
  }

  /** Copies ranges, because a mapping would hold a deleted upload's disk space until a GC. */
  private record UnmappedFile(SourceFile file) implements InputFile {
    /** The JDK caches a native buffer of the size of a read for each thread. */
    private static final int MAX_READ_BYTE_COUNT = 1 << 18;

    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (length == 0) {
        // The library would repeat this read for ever.
        throw new IOException("a page extends beyond its column chunk");
      }
      try (SeekableByteChannel channel = file.content().openChannel()) {
        Objects.checkFromIndexSize(offset, length, channel.size());
        ByteBuffer range = ByteBuffer.allocate(length);
        channel.position(offset);
        while (range.position() < length) {
          range.limit(Math.min(length, range.position() + MAX_READ_BYTE_COUNT));
          if (channel.read(range) < 0) {
            throw new EOFException("the file ends before offset " + (offset + length));
          }
        }
        return range.flip();
      }
    }

    @Override
    public long length() throws IOException {
      try (SeekableByteChannel channel = file.content().openChannel()) {
        return channel.size();
      }
    }

    @Override
    public String name() {
      return file.name();
    }

    @Override
    public void close() {}
  }
}
