package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Futures;
import io.fenceline.core.record.ValueColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.xerial.snappy.Snappy;

/**
 * Writes Parquet with Snappy compression. It buffers one row group, and encodes each column on
 * another thread while the caller reads the next batches.
 */
final class ParquetTableWriter implements TableWriter {
  static final long ROW_GROUP_BYTES = 32 << 20;

  private final MessageType schema;
  private final ParquetProperties properties;
  private final ParquetFileWriter file;
  private final DictionaryCache<Binary> dictionaries = new DictionaryCache<>();

  /** The last task of each column. A column's tasks run in order. */
  private final List<CompletableFuture<?>> columnTasks;

  private ColumnChunkPageWriteStore pages;
  private List<ColumnWriteStore> columnStores;
  private long groupRowCount;

  /** The size of the row group's batches before encoding. */
  private long groupByteCount;

  private static final class SnappyCompressor implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      return BytesInput.from(Snappy.compress(page.toInputStream().readAllBytes()));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.SNAPPY;
    }

    @Override
    public void release() {}
  }

  ParquetTableWriter(List<TableColumn> columns, OutputStream output) throws IOException {
    schema =
        new MessageType("table", columns.stream().map(ParquetTableWriter::toParquetType).toList());
    ParquetProperties.Builder builder = ParquetProperties.builder();
    columns.forEach(column ->
        builder.withDictionaryEncoding(column.name(), column.kind() == TableColumn.Kind.STRING));
    properties = builder.build();
    columnTasks = new ArrayList<>(Collections.nCopies(columns.size(), CompletableFuture.allOf()));
    file =
        new ParquetFileWriter(
            new StreamOutputFile(output),
            schema,
            ParquetFileWriter.Mode.CREATE,
            ROW_GROUP_BYTES,
            0,
            null,
            properties);
    file.start();
    startRowGroup();
  }

  @Override
  public void writeBatch(TableBatch batch) throws IOException {
    for (int index = 0; index < columnStores.size(); index++) {
      submitCells(index, batch.columns().get(index), batch.rowCount());
    }
    groupRowCount += batch.rowCount();
    if (groupByteCount >= ROW_GROUP_BYTES) {
      finishRowGroup();
      startRowGroup();
    }
  }

  @Override
  public void finishTable() throws IOException {
    if (groupRowCount > 0) {
      finishRowGroup();
    }
    file.end(Map.of());
  }

  private void submitCells(int index, ValueColumn cells, int rowCount) {
    ColumnWriteStore store = columnStores.get(index);
    ColumnWriter writer =
        store.getColumnWriter(
            schema.getColumnDescription(new String[] {schema.getFieldName(index)}));
    List<Binary> strings =
        dictionaries.encodeDictionary(
            index, cells.dictionary(), text -> Binary.fromConstantByteArray(text.getBytes(UTF_8)));
    groupByteCount += countBytes(cells, strings, rowCount);
    Runnable task =
        () -> {
          for (int row = 0; row < rowCount; row++) {
            writeCell(writer, cells, strings, row);
            store.endRecord();
          }
        };
    columnTasks.set(index, columnTasks.get(index).thenRunAsync(task));
  }

  private static long countBytes(ValueColumn cells, List<Binary> strings, int rowCount) {
    long byteCount = (long) Long.BYTES * rowCount;
    for (int row = 0; !strings.isEmpty() && row < rowCount; row++) {
      byteCount += cells.isNull(row) ? 0 : strings.get((int) cells.values()[row]).length();
    }
    return byteCount;
  }

  private void startRowGroup() {
    pages =
        new ColumnChunkPageWriteStore(
            new SnappyCompressor(),
            schema,
            properties.getAllocator(),
            properties.getColumnIndexTruncateLength());
    columnStores =
        schema.getFields().stream()
            .map(field ->
                properties.newColumnWriteStore(new MessageType(schema.getName(), field), pages))
            .toList();
    groupRowCount = 0;
    groupByteCount = 0;
  }

  private void finishRowGroup() throws IOException {
    columnTasks.forEach(Futures::await);
    file.startBlock(groupRowCount);
    columnStores.parallelStream().forEach(ColumnWriteStore::flush);
    pages.flushToFileWriter(file);
    file.endBlock();
  }

  private static void writeCell(
      ColumnWriter writer, ValueColumn cells, List<Binary> strings, int row) {
    if (cells.isNull(row)) {
      writer.writeNull(0, 0);
      return;
    }
    long value = cells.values()[row];
    switch (cells.type()) {
      case FLOAT64 -> writer.write(Double.longBitsToDouble(value), 0, 1);
      case INT64 -> writer.write(value, 0, 1);
      case BOOLEAN -> writer.write(value != 0, 0, 1);
      case STRING -> writer.write(strings.get((int) value), 0, 1);
    }
  }

  private static Type toParquetType(TableColumn column) {
    var builder =
        switch (column.kind()) {
          case TIMESTAMP ->
              Types.optional(PrimitiveTypeName.INT64)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          true, LogicalTypeAnnotation.TimeUnit.NANOS));
          case FLOAT64 -> Types.optional(PrimitiveTypeName.DOUBLE);
          case INT64 -> Types.optional(PrimitiveTypeName.INT64);
          case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
          case STRING ->
              Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
        };
    return builder.named(column.name());
  }
}
