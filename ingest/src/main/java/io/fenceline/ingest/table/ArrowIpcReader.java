package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.jspecify.annotations.Nullable;

/** Reads the Arrow IPC file (Feather) and stream formats. */
final class ArrowIpcReader implements FormatReader {
  static final String FILE_MAGIC = "ARROW1";

  /** The continuation marker or, in the legacy format, a length and the schema's root offset. */
  static final Pattern STREAM_START = Pattern.compile("(?s)\\xFF{4}|.{3}\\x00\\x10\\x00{3}");

  private final SourceFile file;
  private final ReadOptions options;
  private final ArrowAllocator allocator;
  private final ArrowReader reader;
  private final VectorSchemaRoot batch;
  private int batchOffset;
  private long nextRowIndex;

  private ArrowIpcReader(
      SourceFile file, ReadOptions options, ArrowAllocator allocator, ArrowReader reader)
      throws IOException {
    this.file = file;
    this.options = options;
    this.allocator = allocator;
    this.reader = reader;
    batch = reader.getVectorSchemaRoot();
    FrameMetadata.checkIndex(file, batch.getSchema().getCustomMetadata(), getColumnNames());
  }

  static ArrowIpcReader open(SourceFile file, ReadOptions options) throws IOException {
    boolean isFileFormat;
    try (InputStream input = file.openStream()) {
      isFileFormat = new String(input.readNBytes(FILE_MAGIC.length()), UTF_8).equals(FILE_MAGIC);
    }
    var allocator = new ArrowAllocator();
    ArrowReader reader =
        isFileFormat
            ? BoundedArrowReaders.openFile(file.content().openChannel(), allocator)
            : BoundedArrowReaders.openStream(file.openStream(), allocator);
    try {
      return new ArrowIpcReader(file, options, allocator, reader);
    } catch (IOException | RuntimeException e) {
      try (allocator;
          reader) {
        throw e;
      }
    }
  }

  @Override
  public List<String> getColumnNames() {
    return batch.getSchema().getFields().stream()
        .map(field -> Objects.toString(field.getName(), ""))
        .toList();
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    while (batchOffset == batch.getRowCount()) {
      batchOffset = 0;
      if (!reader.loadNextBatch()) {
        return null;
      }
      columnIndexes.forEach(this::validateColumn);
    }
    int rowCount = Math.min(maxRowCount, batch.getRowCount() - batchOffset);
    long firstRowIndex = nextRowIndex;
    IntFunction<String> locator = row -> file.describeRow(firstRowIndex + row);
    Map<Integer, SourceColumn> columns = new HashMap<>();
    for (int index : columnIndexes) {
      FieldVector vector = batch.getVector(index);
      columns.put(
          index,
          ArrowColumn.of(vector, reader, batchOffset, rowCount, locator)
              .decodeColumn(file, options));
    }
    batchOffset += rowCount;
    nextRowIndex += rowCount;
    return new SourceChunk(rowCount, index -> requireNonNull(columns.get(index)), locator);
  }

  /** Only the selected columns are checked, because the others may have unsupported types. */
  private void validateColumn(int index) {
    FieldVector vector = batch.getVector(index);
    FrameMetadata.checkField(file, vector.getField());
    if (ArrowSchemas.isNarrowDecimal(vector.getField().getType())) {
      throw FormatReader.createTypeError(file, vector.getName(), "decimal of 32 or 64 bits");
    }
    if (vector.getValueCount() != batch.getRowCount()) {
      throw file.createError(
          "column '%s' has %d values in a batch of %d rows"
              .formatted(vector.getName(), vector.getValueCount(), batch.getRowCount()));
    }
    if (!vector.getField().getType().isComplex()) {
      ValueVectorUtility.validate(vector);
    }
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return ArrowTypeNotes.listNotes(
        columnIndexes.stream().map(batch.getSchema().getFields()::get).toList());
  }

  @Override
  public void close() throws IOException {
    try (allocator) {
      reader.close();
    }
  }
}
