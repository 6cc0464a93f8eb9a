package io.fenceline.ingest.mapping;

import io.fenceline.core.FencelineException;

/**
 * Reports that a float64 column of an export has an integer that a float64 would round. An export
 * writes such a number only for an int64 column, so a new column needs that type.
 */
public final class LateIntegerException extends FencelineException {
  private static final long serialVersionUID = 1;

  private final String columnName;

  LateIntegerException(String columnName, FencelineException refusal) {
    super(refusal.getErrorCode(), String.valueOf(refusal.getMessage()));
    this.columnName = columnName;
  }

  public String getColumnName() {
    return columnName;
  }
}
