package io.fenceline.ingest.keys;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Stored masks depend on the meaning of each style. */
  static final int STYLE_COUNT = 10;

  private static final int NUMBER = 0;
  private static final int BOOLEAN = 1;
  private static final int TIME = 2;
  private static final int KIND_COUNT = 3;

  /**
   * A number, boolean or time in a key.
   *
   * @param slot is 3 times the count of the key's earlier tokens of its kind, plus that kind
   */
  record Token(int slot, String text, String normalized) {
    /** Returns those of the styles in {@code mask} that give this spelling. */
    int selectStyles(int mask) {
      int selected = 0;
      for (int style = 0; style < STYLE_COUNT; style++) {
        if ((mask >> style & 1) != 0 && spellToken(style).equals(text)) {
          selected |= 1 << style;
        }
      }
      return selected;
    }

    private String spellToken(int style) {
      return switch (slot % KIND_COUNT) {
        case NUMBER ->
            style == STYLE_COUNT - 1 ? Double.valueOf(normalized).toString() : padDecimals(style);
        case BOOLEAN ->
            switch (style) {
              case 1 -> normalized.equals("true") ? "True" : "False";
              case 2 -> normalized.toUpperCase(Locale.ROOT);
              default -> normalized;
            };
        default -> {
          boolean addsMidnight = (style & 1) != 0 && !normalized.contains("T");
          String time = addsMidnight ? normalized + "T00:00:00" : normalized;
          yield (style & 2) != 0 ? time.replace('T', ' ') : time;
        }
      };
    }

    private String padDecimals(int minCount) {
      int pointIndex = normalized.indexOf('.');
      int count = pointIndex < 0 ? 0 : normalized.length() - pointIndex - 1;
      return count >= minCount
          ? normalized
          : normalized + (pointIndex < 0 ? "." : "") + "0".repeat(minCount - count);
    }
  }

  private KeySpellings() {}

  /**
   * Returns null if the normalized key has other tokens, as 2024.0-01-02 has, which becomes a date.
   */
  static @Nullable List<Token> listTokens(String key) {
    List<Token> tokens = new ArrayList<>();
    int[] countsByKind = new int[KIND_COUNT];
    var normalized = new StringBuilder();
    var starts = new IntArrayList();
    int gapStart = 0;
    boolean isNormalized = true;
    for (Matcher match = TOKEN.matcher(key); match.find(); ) {
      int kind =
          match.group("number") != null ? NUMBER : match.group("date") != null ? TIME : BOOLEAN;
      var token =
          new Token(KIND_COUNT * countsByKind[kind]++ + kind, match.group(), normalizeToken(match));
      isNormalized &= token.text().equals(token.normalized());
      tokens.add(token);
      starts.add(normalized.append(key, gapStart, match.start()).length());
      normalized.append(token.normalized());
      gapStart = match.end();
    }
    return isNormalized || hasTokens(normalized.append(key, gapStart, key.length()), tokens, starts)
        ? tokens
        : null;
  }

  private static boolean hasTokens(CharSequence normalizedKey, List<Token> tokens, IntList starts) {
    Matcher match = TOKEN.matcher(normalizedKey);
    for (int index = 0; index < tokens.size(); index++) {
      if (!match.find()
          || match.start() != starts.getInt(index)
          || !match.group().equals(tokens.get(index).normalized())) {
        return false;
      }
    }
    return !match.find();
  }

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
