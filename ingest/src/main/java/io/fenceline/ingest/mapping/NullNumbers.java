package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Locale;
import java.util.Optional;

/** Applies the numbers among the {@code --null-value}s by value, and not by spelling. */
final class NullNumbers {
  private NullNumbers() {}

  static ValueColumn markNulls(ValueColumn column, LongSet nullValues) {
    if (nullValues.isEmpty()) {
      return column;
    }
    boolean[] nulls = new boolean[column.values().length];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = column.isNull(row) || nullValues.contains(column.values()[row]);
    }
    return new ValueColumn(column.type(), column.values(), nulls);
  }

  /**
   * Refuses a number that equals one of {@code nullValues} but is not null. Text matches a marker
   * by spelling, so it is either a respelled marker or a real value. If the column has a {@code
   * --type}, returns a note instead.
   */
  static Optional<String> checkSpellings(
      ColumnCells cells, ValueColumn numbers, LongSet nullValues, boolean isDeclared) {
    for (int row = 0; !nullValues.isEmpty() && row < cells.chunk().rowCount(); row++) {
      if (numbers.isNull(row) || !nullValues.contains(numbers.values()[row])) {
        continue;
      }
      String text = cells.column().getText(row);
      if (isDeclared) {
        return Optional.of(
            "Column '%1$s' keeps the number %2$s, which equals a null value in another spelling; --column-null-value '%1$s=%2$s' makes it null"
                .formatted(cells.name(), text));
      }
      // Skipping such a record of a Kafka topic would drop its valid fields.
      throw cells.createError(
          ErrorCode.INVALID_ARGUMENT,
          row,
          "equals a null value in another spelling. Make it null with --column-null-value '%1$s=%2$s', or keep it as a number with --type '%1$s=%3$s'"
              .formatted(cells.name(), text, numbers.type().name().toLowerCase(Locale.ROOT)));
    }
    return Optional.empty();
  }
}
