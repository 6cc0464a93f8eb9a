package io.fenceline.gateway.table;

import io.fenceline.core.record.Schema;

/** A column of a download. A {@link TableBatch} holds a timestamp as INT64 nanoseconds. */
public record TableColumn(String name, Kind kind) {
  /** The type of a column's cells. */
  public enum Kind {
    TIMESTAMP,
    FLOAT64,
    INT64,
    BOOLEAN,
    STRING
  }

  public static TableColumn of(Schema.Column column) {
    return new TableColumn(column.name(), Kind.valueOf(column.type().name()));
  }
}
