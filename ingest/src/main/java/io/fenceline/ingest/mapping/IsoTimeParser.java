package io.fenceline.ingest.mapping;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAccessor;
import org.jspecify.annotations.Nullable;

/**
 * Parses the ISO-8601 times that programs write, whose numbers have their full width. {@link
 * TimeFormats#parseIso} gives the same times and accepts more spellings, but takes microseconds.
 */
final class IsoTimeParser {
  private final char[] text;
  private final int end;
  private int index;
  private boolean isValid = true;

  private IsoTimeParser(char[] text, int start, int end) {
    this.text = text;
    this.end = end;
    index = start;
  }

  /** Returns a date, a local time or a time with an offset, or null for any other text. */
  static @Nullable TemporalAccessor parseText(char[] text, int start, int end) {
    try {
      var parser = new IsoTimeParser(text, start, end);
      TemporalAccessor time = parser.readTime();
      return parser.isValid && parser.isAtEnd() ? time : null;
    } catch (DateTimeException e) {
      return null;
    }
  }

  private @Nullable TemporalAccessor readTime() {
    int year = readDigits(4);
    int month = readField('-');
    int day = readField('-');
    if (!isValid) {
      return null;
    }
    LocalDate date = LocalDate.of(year, month, day);
    if (!skipCharacter('T') && !skipCharacter(' ')) {
      return date;
    }
    int hour = readDigits(2);
    int minute = readField(':');
    boolean hasSecond = skipCharacter(':');
    int second = hasSecond ? readDigits(2) : 0;
    int nanos = hasSecond && skipCharacter('.') ? readNanos() : 0;
    if (!isValid) {
      return null;
    }
    LocalDateTime local = date.atTime(hour, minute, second, nanos);
    return isAtEnd() ? local : local.atOffset(readOffset());
  }

  private int readNanos() {
    isValid &= isAtDigit();
    int nanos = 0;
    for (int count = 0; count < 9; count++) {
      nanos = 10 * nanos + (isAtDigit() ? text[index++] - '0' : 0);
    }
    return nanos;
  }

  private ZoneOffset readOffset() {
    if (skipCharacter('Z')) {
      return ZoneOffset.UTC;
    }
    int sign = skipCharacter('-') ? -1 : 1;
    isValid &= sign < 0 || skipCharacter('+');
    int hours = readDigits(2);
    int minutes = skipCharacter(':') || !isAtEnd() ? readDigits(2) : 0;
    return ZoneOffset.ofHoursMinutes(sign * hours, sign * minutes);
  }

  private int readField(char separator) {
    isValid &= skipCharacter(separator);
    return readDigits(2);
  }

  private int readDigits(int digitCount) {
    int start = index;
    index = Math.min(end, start + digitCount);
    boolean hasAllDigits = index - start == digitCount;
    int value = 0;
    for (int offset = start; offset < index; offset++) {
      hasAllDigits &= isDigit(text[offset]);
      value = 10 * value + text[offset] - '0';
    }
    isValid &= hasAllDigits;
    return value;
  }

  private boolean skipCharacter(char expected) {
    boolean isFound = !isAtEnd() && text[index] == expected;
    index += isFound ? 1 : 0;
    return isFound;
  }

  private boolean isAtDigit() {
    return !isAtEnd() && isDigit(text[index]);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private boolean isAtEnd() {
    return index == end;
  }
}
