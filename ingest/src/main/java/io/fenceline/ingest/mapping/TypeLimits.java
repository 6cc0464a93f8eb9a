package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Finds the limits of number types, which vendors write in place of a missing value. */
final class TypeLimits {
  private static final Set<String> LONG_LIMITS =
      Set.of(
          Long.toString(Long.MAX_VALUE),
          Long.toString(-Long.MAX_VALUE),
          Long.toString(Long.MIN_VALUE),
          Long.toUnsignedString(-1));

  /** The limit of int64 as a fixed-point price with nine decimals. */
  private static final double SCALED_LONG_LIMIT = 9223372036.854776;

  /** Text gives a limit as a float with six or more digits. */
  private static final double FLOAT_TOLERANCE = 1e-5;

  private TypeLimits() {}

  static boolean isLongLimit(String text) {
    return LONG_LIMITS.contains(text);
  }

  /**
   * Refuses the first limit in {@code numbers}. If the column has a {@code --type} that holds the
   * limit, returns a note instead.
   */
  static Optional<String> checkColumn(ColumnCells cells, ValueColumn numbers, boolean isDeclared) {
    int row = findLimit(numbers, cells.chunk().rowCount());
    if (row < 0) {
      return Optional.empty();
    }
    String text = String.valueOf(cells.column().getText(row));
    boolean isFloat = numbers.type() == ColumnType.FLOAT64;
    boolean isRounded = isFloat && isLongLimit(text);
    if (isDeclared && !isRounded) {
      return Optional.of(
          "Column '%1$s' has the number %2$s, which is the limit of a number type; if it marks a missing value, pass --null-value %2$s"
              .formatted(cells.name(), text));
    }
    // Skipping such a record of a Kafka topic would drop its valid fields.
    throw cells.createError(
        ErrorCode.INVALID_ARGUMENT,
        row,
        "is the limit of a number type, which usually marks a missing value. Pass --null-value %s, or keep it with --type COLUMN=%s"
            .formatted(text, isRounded ? "string in a new column" : isFloat ? "float64" : "int64"));
  }

  private static int findLimit(ValueColumn numbers, int rowCount) {
    boolean checksIntLimits = true;
    for (int row = 0; row < rowCount; row++) {
      double magnitude = getMagnitude(numbers, row);
      if (magnitude < Integer.MAX_VALUE || numbers.isNull(row)) {
        continue;
      }
      if (isWideLimit(numbers, row)) {
        return row;
      }
      if (checksIntLimits && isIntLimit(numbers, row)) {
        if (!hasValuesNearIntLimits(numbers, rowCount)) {
          return row;
        }
        checksIntLimits = false;
      }
    }
    return -1;
  }

  private static boolean isWideLimit(ValueColumn numbers, int row) {
    if (numbers.type() == ColumnType.INT64) {
      long value = numbers.values()[row];
      return value == Long.MAX_VALUE || value <= -Long.MAX_VALUE;
    }
    double magnitude = getMagnitude(numbers, row);
    return magnitude == SCALED_LONG_LIMIT
        || (magnitude > 0x1p62
            && DoubleStream.of(0x1p63, 0x1p64, Float.MAX_VALUE, Double.MAX_VALUE)
                .anyMatch(limit -> Math.abs(magnitude / limit - 1) < FLOAT_TOLERANCE));
  }

  private static boolean isIntLimit(ValueColumn numbers, int row) {
    double value = getNumber(numbers, row);
    return Math.abs(value) == Integer.MAX_VALUE
        || value == Integer.MIN_VALUE
        || value == 0x1p32 - 1;
  }

  /** A counter or an amount can pass a limit of 32 bits, and then has other values near it. */
  private static boolean hasValuesNearIntLimits(ValueColumn numbers, int rowCount) {
    return IntStream.range(0, rowCount)
        .filter(row -> !numbers.isNull(row) && !isIntLimit(numbers, row))
        .mapToDouble(row -> getMagnitude(numbers, row))
        .anyMatch(magnitude -> magnitude > 0x1p30 && magnitude < 0x1p33);
  }

  private static double getMagnitude(ValueColumn numbers, int row) {
    return Math.abs(getNumber(numbers, row));
  }

  private static double getNumber(ValueColumn numbers, int row) {
    long value = numbers.values()[row];
    return numbers.type() == ColumnType.INT64 ? (double) value : Double.longBitsToDouble(value);
  }
}
