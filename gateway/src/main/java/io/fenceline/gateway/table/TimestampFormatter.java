package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.core.Times;
import java.time.LocalDate;

/**
 * Gives the text of {@link Times#format} faster, by reusing the previous value's text or date. Not
 * thread-safe.
 */
final class TimestampFormatter {
  private static final int FRACTION_OFFSET = "1970-01-01T00:00:00".length();

  private final byte[] buffer = "1970-01-01T00:00:00.000000000Z".getBytes(ISO_8859_1);
  private long lastNanos;
  private String lastText = "1970-01-01T00:00:00Z";

  String formatTime(long nanos) {
    if (nanos == lastNanos) {
      return lastText;
    }
    long day = Math.floorDiv(nanos, Times.DAY);
    if (day != Math.floorDiv(lastNanos, Times.DAY)) {
      LocalDate date = LocalDate.ofEpochDay(day);
      putDigits(date.getYear(), 0, 4);
      putDigits(date.getMonthValue(), 5, 2);
      putDigits(date.getDayOfMonth(), 8, 2);
    }
    int second = (int) (Math.floorMod(nanos, Times.DAY) / Times.SECOND);
    putDigits(second / 3_600, 11, 2);
    putDigits(second / 60 % 60, 14, 2);
    putDigits(second % 60, 17, 2);
    int length = putFraction((int) Math.floorMod(nanos, Times.SECOND));
    buffer[length] = 'Z';
    lastNanos = nanos;
    lastText = new String(buffer, 0, length + 1, ISO_8859_1);
    return lastText;
  }

  /** Returns the length of the text with 0, 3, 6 or 9 digits of the fraction. */
  private int putFraction(int fraction) {
    if (fraction == 0) {
      return FRACTION_OFFSET;
    }
    buffer[FRACTION_OFFSET] = '.';
    putDigits(fraction, FRACTION_OFFSET + 1, 9);
    return FRACTION_OFFSET + 1 + (fraction % 1_000_000 == 0 ? 3 : fraction % 1_000 == 0 ? 6 : 9);
  }

  private void putDigits(int value, int offset, int digitCount) {
    int remainder = value;
    for (int index = offset + digitCount - 1; index >= offset; index--) {
      buffer[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
  }
}
