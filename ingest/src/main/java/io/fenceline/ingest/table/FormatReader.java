package io.fenceline.ingest.table;

import io.fenceline.core.FencelineException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads one file format, in chunks. Not thread-safe. */
interface FormatReader extends Closeable {
  List<String> getColumnNames();

  /**
   * Returns the next 1 to {@code maxRowCount} rows, or null at the end. Every call passes the same
   * arguments.
   */
  @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) throws IOException;

  /** Returns a note for each selected column that is not read as its declared type. */
  default List<String> listNotes(List<Integer> columnIndexes) {
    return List.of();
  }

  /** Returns the number of rows so far that {@code --skip-prefix} left out. */
  default long getSkippedRowCount() {
    return 0;
  }

  /** Adds columns that every row omits, if the format has optional fields. */
  default void addAbsentColumns(UnaryOperator<List<String>> listAbsentNames) {}

  /** Tells whether the layout is that of spreadsheets in locales with a decimal comma. */
  default boolean suggestsDecimalComma() {
    return false;
  }

  static FencelineException createTypeError(SourceFile file, String columnName, Object type) {
    return file.createError(
        "column '%s' has the unsupported type %s. Name the other value columns with --columns"
            .formatted(columnName, type));
  }
}
