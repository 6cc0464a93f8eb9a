package io.fenceline.ingest.mapping;

/** Says why a cell is refused. {@link ColumnCells} adds the file, line, column and value. */
final class CellException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Takes a predicate of the value, such as "is not a number". */
  CellException(String reason) {
    super(reason, null, false, false);
  }
}
