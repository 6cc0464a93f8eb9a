package io.fenceline.ingest.mapping;

import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;

/** Refuses a cell of a number column that the other number type may hold. */
public final class NumberTypeException extends FencelineException {
  private static final long serialVersionUID = 1;

  private final String columnName;
  private final ColumnType otherType;
  private final boolean isExport;

  NumberTypeException(
      String columnName, ColumnType otherType, boolean isExport, FencelineException refusal) {
    super(refusal.getErrorCode(), String.valueOf(refusal.getMessage()));
    this.columnName = columnName;
    this.otherType = otherType;
    this.isExport = isExport;
  }

  public String getColumnName() {
    return columnName;
  }

  public ColumnType getOtherType() {
    return otherType;
  }

  /** An export writes an integer that a float64 would round only for an int64 column. */
  public boolean isExportedInteger() {
    return isExport && otherType == ColumnType.INT64;
  }
}
