package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Reads the flat columns of a Parquet file. A chunk only locates its pages, and the thread that
 * converts the chunk decodes them.
 */
final class ParquetReader implements FormatReader {
  /** Referenced, because an unreferenced logger is collected with its level. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private static final long MAX_BATCH_BYTE_COUNT = 32 << 20;
  private static final long MAX_RETAINED_BYTE_COUNT = 64 << 20;
  private static final int MAX_GROUP_COUNT = 1000;

  private final SourceFile file;
  private final ReadOptions options;
  private final long maxRetainedByteCount;
  private final List<RowGroup> rowGroups;
  private final long fileRowCount;
  private final int maxBatchRowCount;
  private final FileSchema schema;
  private final @Nullable String arrowSchema;
  private final List<String> columnNames;
  private final Map<Integer, ParquetPageCursor> cursors = new HashMap<>();
  private long nextRowIndex;

  ParquetReader(SourceFile file, ReadOptions options) throws IOException {
    this(file, options, MAX_RETAINED_BYTE_COUNT);
  }

  /**
   * {@code maxRetainedByteCount} bounds the decoded values that all columns keep for later chunks.
   */
  ParquetReader(SourceFile file, ReadOptions options, long maxRetainedByteCount)
      throws IOException {
    this.maxRetainedByteCount = maxRetainedByteCount;
    this.file = file;
    this.options = options;
    FileMetaData footer = ParquetFooter.readFooter(file);
    arrowSchema = footer.keyValueMetadata().get("ARROW:schema");
    rowGroups = footer.rowGroups();
    fileRowCount = rowGroups.stream().mapToLong(RowGroup::numRows).sum();
    if (fileRowCount != footer.numRows()) {
      throw file.createError(
          "the row groups hold %d rows, but the footer says %d"
              .formatted(fileRowCount, footer.numRows()));
    }
    // The limit keeps a batch of long strings small.
    long byteCount = rowGroups.stream().mapToLong(RowGroup::totalByteSize).sum();
    maxBatchRowCount =
        Math.clamp(fileRowCount / (1 + byteCount / MAX_BATCH_BYTE_COUNT), 1, Integer.MAX_VALUE);
    // The library recurses into nested groups.
    if (footer.schema().stream().filter(element -> element.type() == null).count()
        > MAX_GROUP_COUNT) {
      throw file.createError(
          "the schema has more than %d nested groups".formatted(MAX_GROUP_COUNT));
    }
    schema = FileSchema.fromSchemaElements(footer.schema());
    columnNames =
        schema.getColumns().stream()
            .map(column -> String.join(".", column.fieldPath().elements()))
            .toList();
    FrameMetadata.checkIndex(file, footer.keyValueMetadata(), columnNames);
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    long firstRowIndex = nextRowIndex;
    int rowCount =
        Math.clamp(fileRowCount - firstRowIndex, 0, Math.min(maxRowCount, maxBatchRowCount));
    if (rowCount == 0) {
      return null;
    }
    if (firstRowIndex == 0) {
      listArrowFields(columnIndexes).forEach(field -> FrameMetadata.checkField(file, field));
    }
    nextRowIndex += rowCount;
    long maxWindowByteCount = maxRetainedByteCount / Math.max(1, columnIndexes.size());
    Map<Integer, ParquetRange> ranges = new HashMap<>();
    for (int index : columnIndexes) {
      ranges.put(
          index,
          cursors
              .computeIfAbsent(index, _ -> openColumn(index, maxWindowByteCount))
              .readRange(rowCount));
    }
    IntFunction<String> locator = row -> file.describeRow(firstRowIndex + row);
    return new SourceChunk(
        rowCount,
        index ->
            ParquetColumn.decodeRange(
                schema.getColumn(index), requireNonNull(ranges.get(index)), locator, options),
        locator);
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return ArrowTypeNotes.listNotes(listArrowFields(columnIndexes));
  }

  private List<Field> listArrowFields(List<Integer> columnIndexes) {
    List<String> names = columnIndexes.stream().map(columnNames::get).toList();
    return ArrowTypeNotes.decodeFields(arrowSchema).stream()
        .filter(field -> names.contains(field.getName()))
        .toList();
  }

  @Override
  public void close() {}

  private ParquetPageCursor openColumn(int index, long maxWindowByteCount) {
    ColumnSchema column = schema.getColumn(index);
    if (column.maxRepetitionLevel() > 0 || column.fieldPath().elements().size() > 1) {
      throw FormatReader.createTypeError(file, columnNames.get(index), "list, map or struct");
    }
    if (!ParquetColumn.isSupported(column)) {
      throw FormatReader.createTypeError(file, columnNames.get(index), column.logicalType());
    }
    return new ParquetPageCursor(file, column, rowGroups, maxWindowByteCount);
  }
}
