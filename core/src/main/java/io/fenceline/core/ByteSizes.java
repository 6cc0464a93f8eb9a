package io.fenceline.core;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats and parses byte counts. */
public final class ByteSizes {
  private static final String PREFIXES = "KMGTPE";
  private static final Pattern SIZE =
      Pattern.compile("(?i)(\\d{1,18}(?:\\.\\d{1,6})?) ?(?:([KMGTP])(i?)B|B)?");

  private ByteSizes() {}

  public static String format(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %ciB",
        (double) byteCount / (1L << (10 * exponent)),
        PREFIXES.charAt(exponent - 1));
  }

  /** Parses a size such as {@code 1500}, {@code 20GB} or {@code 1.5 TiB}. */
  public static long parse(String text) {
    Matcher matcher = SIZE.matcher(text);
    if (!matcher.matches()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid size '%s': expected a number of bytes, or one with a unit such as GB or GiB"
              .formatted(text));
    }
    String prefix = matcher.group(2);
    double unit =
        prefix == null
            ? 1
            : Math.pow(
                matcher.group(3).isEmpty() ? 1000 : 1024,
                1 + PREFIXES.indexOf(prefix.toUpperCase(Locale.ROOT)));
    return Math.round(Double.parseDouble(matcher.group(1)) * unit);
  }
}
