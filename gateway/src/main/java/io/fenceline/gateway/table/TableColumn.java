package io.fenceline.gateway.table;

import io.fenceline.core.record.Schema;

/**
 * A column of a download. A {@link TableBatch} holds a timestamp as INT64 nanoseconds.
 *
 * @param omitsZeroFraction whether text shows 744.0 as 744, as an imported file had it. Outputs
 *     keep the fraction, so that a reader which infers types from the first rows does not choose
 *     integers
 */
public record TableColumn(String name, Kind kind, boolean omitsZeroFraction) {
  public TableColumn(String name, Kind kind) {
    this(name, kind, false);
  }

  /** The type of a column's cells. */
  public enum Kind {
    TIMESTAMP,
    FLOAT64,
    INT64,
    BOOLEAN,
    STRING
  }

  public static TableColumn of(Schema.Column column) {
    return new TableColumn(column.name(), Kind.valueOf(column.type().name()), true);
  }
}
