package io.fenceline.gateway.table;

import io.fenceline.client.TableFormat;
import io.fenceline.gateway.http.HttpCall;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a table. The header is written at creation. {@link #close} only frees memory, so a table
 * that was not finished has no trailer. Not thread-safe.
 */
public interface TableWriter extends AutoCloseable {
  static TableWriter create(TableFormat format, List<TableColumn> columns, OutputStream output)
      throws IOException {
    return switch (format) {
      case CSV, SPREADSHEET ->
          new CsvTableWriter(columns, output, format == TableFormat.SPREADSHEET);
      case JSONL -> new JsonLinesTableWriter(columns, output);
      case ARROW -> new ArrowTableWriter(columns, output);
      case PARQUET -> new ParquetTableWriter(columns, output);
    };
  }

  /** Returns the most memory that a writer holds, besides the batch that it is given. */
  static long getBufferByteCount(@Nullable TableFormat format) {
    return switch (TableFormat.getOrDefault(format)) {
      case CSV, SPREADSHEET, JSONL -> 16 << 20;
      case ARROW -> 4 << 20;
      case PARQUET -> 2 * ParquetTableWriter.ROW_GROUP_BYTES;
    };
  }

  /** Starts the response of {@code call}, by default as CSV. */
  static TableWriter openResponse(
      HttpCall call, @Nullable TableFormat requestedFormat, List<TableColumn> columns)
      throws IOException {
    TableFormat format = TableFormat.getOrDefault(requestedFormat);
    return create(format, columns, call.openResponseBody(format.getMediaType()));
  }

  /** Accepts a batch, which may be encoded later and so must not change. */
  void writeBatch(TableBatch batch) throws IOException;

  /** Writes all accepted rows to the output, except in Parquet. */
  default void flushRows() throws IOException {}

  /** Writes the remaining rows and the trailer. */
  default void finishTable() throws IOException {
    flushRows();
  }

  @Override
  default void close() {}
}
