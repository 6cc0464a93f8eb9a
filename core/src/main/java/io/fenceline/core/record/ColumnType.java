package io.fenceline.core.record;

/** The type of a value column. Segments store the constant's name. */
public enum ColumnType {
  FLOAT64,
  INT64,
  BOOLEAN,
  STRING
}
