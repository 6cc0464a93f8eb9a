package io.fenceline.market;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import java.util.Locale;

/** The datasets that {@link MarketGenerator} fills. */
public enum MarketDataset {
  TRADES,
  QUOTES,
  /** One record at an instrument's listing, and one at its delisting. */
  LISTING,
  /** Known when announced, before the event time at which they take effect. */
  SPLITS;

  public String getDatasetName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Schema getSchema() {
    return switch (this) {
      case TRADES ->
          Schema.of(
              new Schema.Column("price", ColumnType.FLOAT64),
              new Schema.Column("size", ColumnType.INT64));
      case QUOTES ->
          Schema.of(
              new Schema.Column("bid", ColumnType.FLOAT64),
              new Schema.Column("ask", ColumnType.FLOAT64));
      case LISTING ->
          Schema.of(
              new Schema.Column("sector", ColumnType.STRING),
              new Schema.Column("is_listed", ColumnType.BOOLEAN));
      case SPLITS -> Schema.of(new Schema.Column("ratio", ColumnType.FLOAT64));
    };
  }
}
