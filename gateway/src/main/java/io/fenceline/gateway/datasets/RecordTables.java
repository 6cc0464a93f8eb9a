package io.fenceline.gateway.datasets;

import io.fenceline.client.TableFormat;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.table.TableBatch;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends record versions as a table with the column names that an import expects. If a schema ends
 * with {@link TimeColumns#STATED_TIME}, the table has both times of each version.
 */
public final class RecordTables {
  private static final List<TableColumn> FIXED_COLUMNS =
      List.of(
          new TableColumn("symbol", TableColumn.Kind.STRING),
          new TableColumn("event_time", TableColumn.Kind.TIMESTAMP),
          new TableColumn("known_time", TableColumn.Kind.TIMESTAMP),
          new TableColumn("record_id", TableColumn.Kind.INT64),
          new TableColumn("deleted", TableColumn.Kind.BOOLEAN));

  /** Passes batches of versions to a consumer. */
  public interface BatchSource {
    void readBatches(Consumer<RecordBatch> consumer);
  }

  private RecordTables() {}

  /** Returns {@code dataset} with the schema in which a download reads it. */
  static DatasetInfo selectColumns(DatasetInfo dataset) {
    return dataset.withSchema(
        selectColumns(dataset.schema(), dataset.statistics().hasLateVersions()));
  }

  static Schema selectColumns(Schema schema, boolean hasLateVersions) {
    // An import would take a first value column of this name for the visible time.
    return hasLateVersions || schema.indexOf(ExportLayout.VISIBLE_TIME) == 0
        ? SourceMetadata.appendColumns(schema, TimeColumns.STATED_TIME)
        : schema;
  }

  static void sendTable(
      HttpCall call, @Nullable TableFormat format, Schema schema, BatchSource source)
      throws IOException {
    TableFormat resolved = TableFormat.getOrDefault(format);
    writeTable(call.openResponseBody(resolved.getMediaType()), resolved, schema, source);
  }

  public static void writeTable(
      OutputStream output, TableFormat format, Schema schema, BatchSource source)
      throws IOException {
    try (TableWriter writer = TableWriter.create(format, listColumns(schema), output)) {
      source.readBatches(batch -> {
        try {
          writer.writeBatch(toTableBatch(batch));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
      writer.finishTable();
    }
  }

  static List<TableColumn> listColumns(Schema schema) {
    var columns = new ArrayList<>(FIXED_COLUMNS);
    if (schema.columns().contains(TimeColumns.STATED_TIME)) {
      boolean isNameTaken = schema.indexOf(ExportLayout.VISIBLE_TIME) >= 0;
      columns.add(
          new TableColumn(
              isNameTaken ? ExportLayout.ESCAPED_VISIBLE_TIME : ExportLayout.VISIBLE_TIME,
              TableColumn.Kind.TIMESTAMP));
    }
    SourceMetadata.getValueSchema(schema)
        .columns()
        .forEach(column -> columns.add(TableColumn.of(column)));
    return columns;
  }

  static TableBatch toTableBatch(RecordBatch batch) {
    var columns = new ArrayList<ValueColumn>();
    columns.add(
        new ValueColumn(
            ColumnType.STRING,
            Arrays.stream(batch.keyCodes()).asLongStream().toArray(),
            null,
            batch.keys()));
    for (long[] values :
        List.of(batch.eventTimes(), TimeColumns.getStatedTimes(batch), batch.recordIds())) {
      columns.add(new ValueColumn(ColumnType.INT64, values, null));
    }
    long[] deleted = new long[batch.rowCount()];
    Arrays.setAll(deleted, row -> batch.deleted()[row] ? 1 : 0);
    columns.add(new ValueColumn(ColumnType.BOOLEAN, deleted, null));
    if (batch.findColumn(TimeColumns.STATED_TIME) != null) {
      columns.add(new ValueColumn(ColumnType.INT64, batch.knownTimes(), null));
    }
    // Releases before 0.5.0 stored NaN and infinities as values.
    batch
        .withColumn(TimeColumns.STATED_TIME, null)
        .columns()
        .forEach(column -> columns.add(column.withNonFiniteAsNull(batch.rowCount())));
    return new TableBatch(batch.rowCount(), columns);
  }
}
