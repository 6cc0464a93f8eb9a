package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.util.function.IntToLongFunction;

/** One decoded column of a chunk, which can name any of its cells in an error. */
record ColumnCells(String name, SourceColumn column, SourceChunk chunk) {
  private static final int MAX_QUOTED_LENGTH = 80;

  /** Bounds the work of the patterns that parse times. */
  static final int MAX_REQUIRED_LENGTH = 512;

  static ColumnCells decode(ColumnMapping mapping, SourceChunk chunk, int columnIndex) {
    return new ColumnCells(
        mapping.names().get(columnIndex), chunk.decoder().apply(columnIndex), chunk);
  }

  /** Applies {@code converter} to every row, and locates the {@link CellException} it throws. */
  long[] convertCells(IntToLongFunction converter) {
    long[] values = new long[chunk.rowCount()];
    int row = 0;
    try {
      for (; row < values.length; row++) {
        values[row] = converter.applyAsLong(row);
      }
    } catch (CellException e) {
      throw locateError(row, e);
    }
    return values;
  }

  String getRequiredText(int row) {
    String text = column.getText(row);
    if (text == null || text.isEmpty()) {
      throw createMissingValueError();
    }
    if (text.length() > MAX_REQUIRED_LENGTH) {
      throw new CellException("is too long for a key or a time");
    }
    return text;
  }

  /** Returns the cell without the padding that fixed-width sources give their keys. */
  String getKeyPart(int row) {
    String part = ColumnNames.trimText(getRequiredText(row));
    if (part.isEmpty()) {
      throw createMissingValueError();
    }
    return part;
  }

  /** As {@link #getKeyPart}, for a part after the first, which can be empty. */
  String getOptionalKeyPart(int row) {
    return ColumnNames.trimText(requireNonNullElse(column.getText(row), ""));
  }

  static CellException createMissingValueError() {
    return new CellException("is empty, but every row needs a value in this column");
  }

  FencelineException locateError(int row, CellException error) {
    // A footer has a word or nothing in place of a key or time.
    boolean hasDigit =
        requireNonNullElse(column.getText(row), "").chars().anyMatch(Character::isDigit);
    return createError(
        ErrorCode.INVALID_INPUT,
        row,
        error.getMessage() + (hasDigit ? "" : chunk.footerRemedy().apply(row)));
  }

  FencelineException createError(ErrorCode errorCode, int row, String reason) {
    String text = requireNonNullElse(column.getText(row), "");
    return new FencelineException(
        errorCode,
        "%s, column '%s': '%s' %s"
            .formatted(
                chunk.locator().apply(row), abbreviateText(name), abbreviateText(text), reason));
  }

  private static String abbreviateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }
}
