package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes values that parse as numbers but would not survive as numbers. Thread-safe. */
final class Identifiers {
  /** Leading zeros, or a code such as the CUSIP 26875E101, which is longer than 1e16 or 250e6. */
  private static final Pattern CODE = Pattern.compile("0\\d++|(?=.{6})\\d++[eE]\\d++");

  private static final Pattern LONG_INTEGER = Pattern.compile("[+-]?\\d{16,400}(\\.0{1,400})?");
  private static final int MAX_EXACT_DIGIT_COUNT = 15;
  private static final long MAX_EXACT_INTEGER = 1L << Double.PRECISION;

  private Identifiers() {}

  static boolean isCode(String text) {
    return CODE.matcher(text).matches();
  }

  /** Tells whether {@code text} is an integer that a float64 would round. */
  static boolean isInexactInteger(String text) {
    return LONG_INTEGER.matcher(text).matches() && isInexactInteger(new BigDecimal(text));
  }

  static boolean isInexactInteger(BigDecimal number) {
    if (number.precision() - number.scale() <= MAX_EXACT_DIGIT_COUNT || !isWhole(number)) {
      return false;
    }
    double value = number.doubleValue();
    // Programs write a double either in full or with its shortest digits.
    return !isExactAsDouble(number)
        && (Double.isInfinite(value) || new BigDecimal(value).compareTo(number) != 0);
  }

  static boolean isWhole(BigDecimal number) {
    return number.stripTrailingZeros().scale() <= 0;
  }

  /** Tells whether {@code number} is the shortest spelling of a double. */
  static boolean isExactAsDouble(BigDecimal number) {
    double value = number.doubleValue();
    return Double.isFinite(value) && BigDecimal.valueOf(value).compareTo(number) == 0;
  }

  /** Refuses the first identifier among {@code cells} that became a number in {@code numbers}. */
  static void refuseIdentifiers(ColumnCells cells, ValueColumn numbers, boolean isExport) {
    Boolean hasFractions = null;
    for (int row = findCandidate(cells, 0); row >= 0; row = findCandidate(cells, row + 1)) {
      String text = String.valueOf(cells.column().getText(row)).strip();
      boolean isCode = isCode(text);
      // Among amounts with fractions, one that ends in .00 is an amount too.
      if (numbers.type() == ColumnType.FLOAT64 && text.contains(".")) {
        hasFractions = hasFractions == null ? hasFractions(numbers) : hasFractions;
        if (hasFractions) {
          continue;
        }
      }
      if (!numbers.isNull(row)
          && (isCode || (numbers.type() == ColumnType.FLOAT64 && isInexactInteger(text)))) {
        FencelineException refusal =
            cells.createError(
                ErrorCode.INVALID_INPUT,
                row,
                ("resembles an identifier, which this %1$s column would not keep as written. If the"
                        + " column is new or has only zeros, pass --type COLUMN=%2$s. Or accept the number"
                        + " with --type COLUMN=%1$s")
                    .formatted(
                        numbers.type() == ColumnType.FLOAT64 ? "float64" : "int64",
                        isCode ? "string" : "int64 or COLUMN=string"));
        throw isCode
            ? refusal
            : new NumberTypeException(cells.name(), ColumnType.INT64, isExport, refusal);
      }
    }
  }

  private static boolean hasFractions(ValueColumn floats) {
    return IntStream.range(0, floats.values().length)
        .filter(row -> !floats.isNull(row))
        .mapToDouble(row -> Double.longBitsToDouble(floats.values()[row]))
        .anyMatch(value -> value != Math.rint(value));
  }

  /** Returns the next row that may hold an identifier, or -1, without creating strings. */
  private static int findCandidate(ColumnCells cells, int fromRow) {
    SourceColumn column = cells.column();
    if (column instanceof SourceColumn.Typed(ValueColumn typed, _)
        && (typed.type() == ColumnType.FLOAT64 || typed.type() == ColumnType.BOOLEAN)) {
      return -1;
    }
    for (int row = fromRow; row < cells.chunk().rowCount(); row++) {
      if (isCandidate(column, row)) {
        return row;
      }
    }
    return -1;
  }

  private static boolean isCandidate(SourceColumn column, int row) {
    return switch (column) {
      case SourceColumn.Text text -> isCandidateText(text, row);
      case SourceColumn.Typed(ValueColumn typed, _) ->
          typed.type() == ColumnType.STRING
              || typed.values()[row] > MAX_EXACT_INTEGER
              || typed.values()[row] < -MAX_EXACT_INTEGER;
      case SourceColumn.Decimals decimals -> {
        BigDecimal decimal = decimals.cells()[row];
        yield decimal != null && isInexactInteger(decimal);
      }
      case SourceColumn.Timestamps _ -> false;
    };
  }

  private static boolean isCandidateText(SourceColumn.Text column, int row) {
    char[] characters = column.characters();
    int start = column.starts()[row];
    int end = column.ends()[row];
    int index = start;
    while (index < end && characters[index] <= '9' && characters[index] != '.') {
      index++;
    }
    return index < end
        ? characters[index] != '.' || index - start > MAX_EXACT_DIGIT_COUNT
        : end - start > MAX_EXACT_DIGIT_COUNT
            || (end - start > 1 && characters[start] <= '0' && characters[start] != '-');
  }
}
