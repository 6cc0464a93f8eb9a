package io.fenceline.ingest.table;

import io.fenceline.core.FencelineException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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

  /** Returns the delimiter, if the format is delimited text. */
  default Optional<String> findDelimiter() {
    return Optional.empty();
  }

  /** Returns the names in the header that {@code --column-names} replaces. */
  default List<String> listReplacedNames() {
    return List.of();
  }

  /** See {@link TableReader#refuseSkippedData}. */
  default void refuseSkippedData(List<Integer> timeIndexes, Predicate<String> isTime)
      throws IOException {}

  static FencelineException createTypeError(SourceFile file, String columnName, Object type) {
    return file.createError(
        "column '%s' has the unsupported type %s. Name the other value columns with --columns"
            .formatted(columnName, type));
  }
}
