package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.ColumnNames;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The spellings of null in one column. A {@code --null-value} that can be a ticker or another code
 * does not apply to strings, because the flag does not say which column it is for. Immutable.
 */
final class NullMarkers {
  /** These are null among numbers, but a string column can mean them. */
  private static final Set<String> WORDS =
      Set.of("", "null", "na", "none", "-", "--", "---", "\u2013", "\u2014", ".", "..", "...");

  /** These only ever mark a missing value, as do the texts that start with {@code #N/A}. */
  private static final Set<String> MARKERS =
      Set.of(
          "n/a", "n.a.", "n.a", "<na>", "#na", "nan", "-nan", "\\n", "n/m", "n.m.", "#nv",
          "#value!", "#div/0!", "#num!", "#ref!", "#name?", "#null!");

  private static final String MARKER_PREFIX = "#N/A";
  private static final int MAX_WORD_LENGTH = 7;
  private static final Pattern CODE =
      Pattern.compile("(?!NULL$|NONE$)([A-Z][A-Z0-9]{0,4}|[a-z]|\\d+)");

  private final Set<String> statedValues;
  private final Set<String> stringValues = new HashSet<>();

  NullMarkers(ReadOptions options, String columnName) {
    options.nullValues().stream()
        .filter(CODE.asMatchPredicate().negate())
        .forEach(stringValues::add);
    stringValues.addAll(ColumnNames.listColumnNullValues(options, columnName));
    statedValues = new HashSet<>(stringValues);
    statedValues.addAll(options.nullValues());
  }

  /** Returns the spellings that the options give. */
  Set<String> getStatedValues() {
    return statedValues;
  }

  /** {@code NA} is null among numbers and booleans, but text in a string column. */
  boolean isNull(String text, boolean isLiteral, ColumnType type) {
    if (type == ColumnType.STRING) {
      return stringValues.contains(text)
          || (!isLiteral && (text.equals("null") || text.equals("NULL")));
    }
    return statedValues.contains(text) || isNullAmongNumbers(text);
  }

  /** Tells whether {@code text} is a {@code --null-value} that does not apply to strings. */
  boolean isCode(String text) {
    return statedValues.contains(text) && !stringValues.contains(text);
  }

  boolean hasCodes() {
    return statedValues.size() > stringValues.size();
  }

  static boolean isNullAmongNumbers(String text) {
    return containsWord(WORDS, text) || containsWord(MARKERS, text) || hasMarkerPrefix(text);
  }

  /** Tells whether {@code text} marks a missing value and is no sign of a string column. */
  static boolean isMissingMarker(String text) {
    // NAN is a ticker.
    return (containsWord(MARKERS, text) && !text.equals("NAN")) || hasMarkerPrefix(text);
  }

  private static boolean hasMarkerPrefix(String text) {
    return text.regionMatches(true, 0, MARKER_PREFIX, 0, MARKER_PREFIX.length());
  }

  private static boolean containsWord(Set<String> words, String text) {
    return text.length() <= MAX_WORD_LENGTH && words.contains(text.toLowerCase(Locale.ROOT));
  }
}
