package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.ColumnNames;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The spelling of nulls, booleans and numbers in text formats. Thread-safe. */
final class TextValues {
  private static final Set<String> TRUE_WORDS = Set.of("true", "t", "yes", "y", "1", "1.0");
  private static final Set<String> FALSE_WORDS = Set.of("false", "f", "no", "n", "0", "0.0");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");
  private static final Pattern PADDED_NUMBER = Pattern.compile("[+-]?0\\d.*|-0[.,]?0*");
  static final String WIDENING_REMEDY = "A value column can be widened with --type COLUMN=float64";
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final String OTHER_FIXES =
      "Correct it, declare it null with --null-value, or pass --type COLUMN=string for a column that is new or has only zeros";

  /** Reads the numbers whose format defines their spelling. */
  static final TextValues STANDARD = new TextValues(ReadOptions.fromJson("{}"));

  private final ReadOptions options;
  private final Map<String, ColumnType> declaredTypes;
  private final boolean hasDecimalComma;
  private final String thousandsSeparator;
  private final @Nullable Pattern groupedNumber;

  TextValues(ReadOptions options) {
    this.options = options;
    declaredTypes = options.types();
    hasDecimalComma = options.decimalComma();
    thousandsSeparator = requireNonNullElse(options.thousandsSeparator(), "");
    // 0.921 is a fraction in another format, whereas 001.234 is a padded number.
    groupedNumber =
        thousandsSeparator.isEmpty()
            ? null
            : Pattern.compile(
                "[+-]?(?!0++%1$s\\d{3}$)\\d{1,3}(?:%1$s\\d{3})++(?:[%2$s]\\d*)?"
                    .formatted(Pattern.quote(thousandsSeparator), hasDecimalComma ? "," : "."));
  }

  @Nullable ColumnType findDeclaredType(String columnName) {
    List<String> names = List.copyOf(declaredTypes.keySet());
    List<Integer> matches = ColumnNames.findMatches(names, columnName);
    return matches.isEmpty() ? null : declaredTypes.get(names.get(matches.getFirst()));
  }

  char getDecimalPoint() {
    return hasDecimalComma ? ',' : '.';
  }

  NullMarkers getNullMarkers(String columnName) {
    return new NullMarkers(options, columnName);
  }

  /** Returns the numbers among the {@code --null-value}s, as INT64 values or as FLOAT64 bits. */
  LongSet listNullNumbers(String columnName, ColumnType type) {
    return parseNullNumbers(getNullMarkers(columnName).getStatedValues(), type);
  }

  /**
   * As {@link #listNullNumbers}, without markers such as 0000 or -0, which differ from a real 0.
   */
  LongSet listUnpaddedNullNumbers(String columnName, ColumnType type) {
    return parseNullNumbers(
        getNullMarkers(columnName).getStatedValues().stream()
            .filter(PADDED_NUMBER.asMatchPredicate().negate())
            .toList(),
        type);
  }

  private LongSet parseNullNumbers(Collection<String> markers, ColumnType type) {
    var numbers = new LongArraySet();
    for (String text : markers) {
      try {
        numbers.add(
            type == ColumnType.INT64
                ? parseLong(text)
                : Double.doubleToRawLongBits(parseDouble(text)));
      } catch (CellException e) {
        // A null value that is not a number matches only text.
      }
    }
    return numbers;
  }

  static boolean parseBoolean(String text) {
    String word = text.strip().toLowerCase(Locale.ROOT);
    if (!TRUE_WORDS.contains(word) && !FALSE_WORDS.contains(word)) {
      throw new CellException("is not a boolean; expected true, false, 1 or 0");
    }
    return TRUE_WORDS.contains(word);
  }

  double parseDouble(String text) {
    try {
      double value = Double.parseDouble(normalizeNumber(text));
      if (Double.isInfinite(value)) {
        throw new CellException("exceeds the float64 range. " + OTHER_FIXES);
      }
      return value;
    } catch (NumberFormatException e) {
      if (INFINITY.matcher(text).matches()) {
        return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      }
      throw new CellException("is not a number. " + suggestFix(text));
    }
  }

  long parseLong(String text) {
    try {
      String number = normalizeNumber(text);
      // A spreadsheet writes a long integer with an exponent after it has dropped digits.
      if (number.indexOf('e') < 0 && number.indexOf('E') < 0) {
        return number.indexOf('.') < 0
            ? Long.parseLong(number)
            : new BigDecimal(number).longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException e) {
      throw createIntegerError();
    }
    throw createIntegerError();
  }

  static CellException createIntegerError() {
    return new CellException(
        "is not a 64-bit integer, which this column holds. " + WIDENING_REMEDY);
  }

  /** Returns the text in Java's syntax, refusing what only Java reads as a number, like "1d". */
  private String normalizeNumber(String text) {
    String number = text.strip().replace('\u2212', '-');
    if (number.startsWith("(") && number.endsWith(")")) {
      // The accounting format of spreadsheets.
      number = "-" + number.substring(1, number.length() - 1);
    }
    if (groupedNumber != null && groupedNumber.matcher(number).matches()) {
      number = number.replace(thousandsSeparator, "");
    }
    String symbols = hasDecimalComma ? ",+-eE" : ".+-eE";
    for (int index = 0; index < number.length(); index++) {
      char character = number.charAt(index);
      boolean isDigit = character >= '0' && character <= '9';
      if ((!isDigit && symbols.indexOf(character) < 0) || index == MAX_NUMBER_LENGTH) {
        throw new NumberFormatException();
      }
    }
    return hasDecimalComma ? number.replace(',', '.') : number;
  }

  private static String suggestFix(String text) {
    return text.matches("[+(-]?\\d[\\d.,'\\u2019\\h]*+\\)?")
        ? "Name its separators with --decimal-comma or --thousands-separator, or pass --type COLUMN=string for a column that is new or has only zeros"
        : OTHER_FIXES;
  }
}
