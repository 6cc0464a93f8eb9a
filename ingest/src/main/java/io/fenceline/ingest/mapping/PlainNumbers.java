package io.fenceline.ingest.mapping;

import io.fenceline.ingest.table.SourceColumn;

/**
 * Parses the numbers that programs write, without creating strings. {@link TextValues} gives the
 * same values and accepts more spellings.
 */
final class PlainNumbers {
  static final long NOT_PLAIN = Long.MIN_VALUE;

  private static final int MAX_EXACT_DIGIT_COUNT = 15;

  private PlainNumbers() {}

  /** Parses digits after an optional minus sign, or returns {@link #NOT_PLAIN}. */
  static long parseInteger(SourceColumn.Text column, int row) {
    char[] characters = column.characters();
    int end = column.ends()[row];
    int start = skipMinusSign(column, row);
    if (start == end) {
      return NOT_PLAIN;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = characters[index] - '0';
      if (digit < 0 || digit > 9 || value >= Long.MAX_VALUE / 10) {
        return NOT_PLAIN;
      }
      value = 10 * value + digit;
    }
    return start == column.starts()[row] ? value : -value;
  }

  /**
   * As {@link #parseInteger}, with at most one {@code decimalPoint}. Returns NaN for other text.
   */
  static double parseDecimal(SourceColumn.Text column, int row, char decimalPoint) {
    char[] characters = column.characters();
    int end = column.ends()[row];
    int start = skipMinusSign(column, row);
    long digits = 0;
    long divisor = 1;
    boolean hasPoint = false;
    for (int index = start; index < end; index++) {
      int digit = characters[index] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
        divisor *= hasPoint ? 10 : 1;
      } else if (characters[index] == decimalPoint && !hasPoint) {
        hasPoint = true;
      } else {
        return Double.NaN;
      }
    }
    int digitCount = end - start - (hasPoint ? 1 : 0);
    if (digitCount == 0 || digitCount > MAX_EXACT_DIGIT_COUNT) {
      return Double.NaN;
    }
    // Both operands are exact, so the quotient is the correctly rounded value.
    double value = (double) digits / (double) divisor;
    return start == column.starts()[row] ? value : -value;
  }

  private static int skipMinusSign(SourceColumn.Text column, int row) {
    int start = column.starts()[row];
    return start < column.ends()[row] && column.characters()[start] == '-' ? start + 1 : start;
  }
}
