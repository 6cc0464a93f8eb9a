package io.fenceline.ingest.keys;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The numbers, booleans and times in a key, which each format spells its own way. Thread-safe. */
final class KeySpellings {
  /** The symbol 0700 and the CUSIP 26875E101 are no numbers. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<![\\p{Alnum}.])
          (?: (?<date>\\d{4}-\\d\\d-\\d\\d)
              (?:[T\\x20](?<time>\\d\\d:\\d\\d:\\d\\d)(?<fraction>\\.\\d{1,9})?(?<utc>Z|\\+00:?00)?)?
            | (?<number>(?:0|[1-9]\\d*+)(?:\\.\\d++(?:[eE][+-]?\\d{1,3})?|e[+-]\\d{1,3})?)
            | true | True | TRUE | false | False | FALSE )
          (?![\\p{Alnum}.])
          """,
          Pattern.COMMENTS);

  private KeySpellings() {}

  static boolean hasOtherSpellings(String key) {
    // A symbol such as AAPL needs no regular expression.
    boolean isWord =
        !key.isEmpty()
            && key.charAt(0) >= 'A'
            && !key.equalsIgnoreCase("true")
            && !key.equalsIgnoreCase("false");
    for (int index = 0; isWord && index < key.length(); index++) {
      isWord = key.charAt(index) < 128 && Character.isLetterOrDigit(key.charAt(index));
    }
    return !isWord && TOKEN.matcher(key).find();
  }

  /** Returns the text that all spellings of {@code key} share. */
  static String normalizeKey(String key) {
    return TOKEN.matcher(key).replaceAll(KeySpellings::normalizeToken);
  }

  /**
   * Tells whether {@code key} has a spelling that is particular to a float or timestamp of Parquet
   * or Arrow.
   */
  static boolean hasTypedSpelling(String key) {
    return TOKEN
        .matcher(key)
        .results()
        .anyMatch(token ->
            token.group("number") == null
                ? token.group("time") != null && token.group().contains("T")
                : (token.group().endsWith(".0") || token.group().contains("E"))
                    && Double.valueOf(token.group()).toString().equals(token.group()));
  }

  /** Lists the numbers in {@code key}, as they are written. */
  static Stream<String> listNumbers(String key) {
    return TOKEN
        .matcher(key)
        .results()
        .filter(token -> token.group("number") != null)
        .map(MatchResult::group);
  }

  static boolean hasDate(String key) {
    return TOKEN.matcher(key).results().anyMatch(token -> token.group("date") != null);
  }

  private static String normalizeToken(MatchResult token) {
    if (token.group("number") != null) {
      return normalizeNumber(new BigDecimal(token.group()).stripTrailingZeros());
    }
    if (token.group("time") == null) {
      return token.group().toLowerCase(Locale.ROOT);
    }
    String fraction = token.group("fraction");
    String time =
        token.group("time") + (fraction == null ? "" : fraction.replaceFirst("\\.?0*$", ""));
    return time.equals("00:00:00")
        ? token.group("date")
        : token.group("date") + "T" + time + (token.group("utc") == null ? "" : "Z");
  }

  /** A float32 has its shortest digits in text, and those of a float64 in a typed column. */
  private static String normalizeNumber(BigDecimal number) {
    double value = number.doubleValue();
    boolean isFloat32 = value != Math.rint(value) && (float) value == value;
    return (isFloat32 ? new BigDecimal(Float.toString((float) value)).stripTrailingZeros() : number)
        .toPlainString();
  }
}
