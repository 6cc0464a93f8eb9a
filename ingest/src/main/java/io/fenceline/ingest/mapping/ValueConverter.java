package io.fenceline.ingest.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.math.BigDecimal;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a file's column to a dataset's type, or refuses its first unfit cell. Thread-safe. */
final class ValueConverter {
  private static final int MAX_STRING_LENGTH = 1 << 16;

  /** A currency symbol that is not between digits, with the text before and after it. */
  private static final Pattern CURRENCY_AMOUNT =
      Pattern.compile("(\\D{0,2}?|.{1,60}?\\d(?=\\D*$))\\h?(\\p{Sc})\\h*+(.*)");

  private final TextValues spelling;
  private final Map<String, String> currenciesByColumn = new ConcurrentHashMap<>();

  private final Origin origin;
  private final Consumer<String> notes;

  /** The writer of the values. Only those of another program can be {@link TypeLimits markers}. */
  enum Origin {
    EXPORT,
    NATIVE_BATCH,
    OTHER
  }

  ValueConverter(TextValues spelling, Origin origin, Consumer<String> notes) {
    this.spelling = spelling;
    this.origin = origin;
    this.notes = notes;
  }

  /** Converts a value column. Only its {@code --type} lets an identifier become a number. */
  ValueColumn convertValueColumn(ColumnCells cells, ColumnType type) {
    boolean isDeclared = spelling.findDeclaredType(cells.name()) != null;
    ValueColumn column;
    try {
      column = convertValues(cells, type);
    } catch (FencelineException e) {
      throw type == ColumnType.INT64 && !isDeclared
          ? new NumberTypeException(cells.name(), ColumnType.FLOAT64, false, e)
          : e;
    }
    boolean isUnchanged =
        cells.column() instanceof SourceColumn.Typed(ValueColumn source, _)
            && source.type() == type;
    if (isNumeric(type) && origin == Origin.OTHER) {
      TypeLimits.checkColumn(cells, column, isDeclared).ifPresent(notes);
      NullNumbers.checkSpellings(
              cells, column, spelling.listUnpaddedNullNumbers(cells.name(), type), isDeclared)
          .ifPresent(notes);
    }
    if (type == ColumnType.STRING) {
      checkKeptCodes(cells, column);
      if (!isDeclared) {
        AmountsAsText.checkColumn(cells, column, spelling.getNullMarkers(cells.name()))
            .ifPresent(notes);
      }
    }
    if (isNumeric(type) && !isUnchanged && !isDeclared) {
      Identifiers.refuseIdentifiers(cells, column, origin == Origin.EXPORT);
    }
    return column.withNonFiniteAsNull(cells.chunk().rowCount());
  }

  /** Reports each {@code --null-value} that stays text in a string column. */
  private void checkKeptCodes(ColumnCells cells, ValueColumn strings) {
    NullMarkers markers = spelling.getNullMarkers(cells.name());
    Set<String> keptCodes = new HashSet<>();
    for (int row = 0; markers.hasCodes() && row < cells.chunk().rowCount(); row++) {
      if (strings.getValue(row) instanceof String text
          && markers.isCode(text)
          && keptCodes.add(text)) {
        // Such a flag has no effect on numbers, so it is meant for some string column.
        if (NullMarkers.isNullAmongNumbers(text)) {
          throw cells.createError(
              ErrorCode.INVALID_ARGUMENT,
              row,
              "is a --null-value, but can be a code in this string column. Omit the flag, which numbers do not need, and name each string column in which it is null, as in --column-null-value '%s=%s'"
                  .formatted(cells.name(), text));
        }
        notes.accept(
            "Column '%1$s' holds strings, so '%2$s' was kept as text; --column-null-value '%1$s=%2$s' makes it null"
                .formatted(cells.name(), text));
      }
    }
  }

  private static boolean isNumeric(ColumnType type) {
    return type == ColumnType.FLOAT64 || type == ColumnType.INT64;
  }

  ValueColumn convertValues(ColumnCells cells, ColumnType type) {
    ValueColumn column =
        switch (cells.column()) {
          case SourceColumn.Typed _, SourceColumn.Decimals _
              when type == ColumnType.STRING && holdsFractions(cells) ->
              spellFloats(convertValues(cells, ColumnType.FLOAT64), cells);
          case SourceColumn.Typed typed ->
              convertTyped(cells, markNullFloats(cells.name(), typed), type);
          case SourceColumn.Decimals decimals when type == ColumnType.FLOAT64 ->
              roundDecimals(decimals.cells());
          default -> parseCells(cells, type);
        };
    return isNumeric(type) && !(cells.column() instanceof SourceColumn.Text)
        ? NullNumbers.markNulls(column, spelling.listNullNumbers(cells.name(), type))
        : column;
  }

  /**
   * Prepares a part of the key. A float or timestamp has several spellings, and another one than
   * the dataset's would split a key's history, so {@code --type} must choose one unless {@code
   * hasTypedKeys}.
   *
   * @param isValue whether the column is a value too, whose type then respells nothing
   */
  ColumnCells spellKeyPart(ColumnCells cells, boolean isValue, BooleanSupplier hasTypedKeys) {
    ColumnType type = spelling.findDeclaredType(cells.name());
    boolean isTimestamp =
        cells.column() instanceof SourceColumn.Timestamps timestamps
            && timestamps.unit() != ChronoUnit.DAYS;
    if (type == null
        ? (isTimestamp || holdsFractions(cells)) && hasTypedKeys.getAsBoolean()
        : isValue) {
      type = holdsFractions(cells) ? ColumnType.FLOAT64 : ColumnType.STRING;
    }
    if (type != null && type != ColumnType.STRING) {
      ValueColumn values = convertValues(cells, type);
      if (type == ColumnType.FLOAT64) {
        refuseRoundedDecimals(cells);
        Identifiers.refuseIdentifiers(cells, values, false);
      }
      return new ColumnCells(cells.name(), new SourceColumn.Typed(values), cells.chunk());
    }
    if (holdsFractions(cells)) {
      throw cells.createError(
          ErrorCode.INVALID_INPUT,
          0,
          "is a float or decimal, which has several spellings as a key. Choose the dataset's: 700 with --type COLUMN=int64, or 700.0 and 1.0E7 with --type COLUMN=float64");
    }
    if (type == null && isTimestamp) {
      throw cells.createError(
          ErrorCode.INVALID_INPUT,
          0,
          "is a timestamp, which a text file would spell differently as a key. Write the column as dates or strings, or accept this spelling with --type COLUMN=string");
    }
    return cells;
  }

  private static boolean holdsFractions(ColumnCells cells) {
    return cells.column() instanceof SourceColumn.Decimals
        || (cells.column() instanceof SourceColumn.Typed typed
            && typed.column().type() == ColumnType.FLOAT64);
  }

  private static void refuseRoundedDecimals(ColumnCells cells) {
    if (cells.column() instanceof SourceColumn.Decimals(@Nullable BigDecimal[] decimals)) {
      for (int row = 0; row < decimals.length; row++) {
        BigDecimal decimal = decimals[row];
        if (decimal != null && !Identifiers.isExactAsDouble(decimal)) {
          throw cells.createError(
              ErrorCode.INVALID_INPUT,
              row,
              "has more digits than a float64. Write the column as a string or int64");
        }
      }
    }
  }

  /** A whole float may have been the code 700 or the text 700.0, so only fractions become text. */
  private static ValueColumn spellFloats(ValueColumn floats, ColumnCells cells) {
    refuseRoundedDecimals(cells);
    boolean[] nulls = new boolean[cells.chunk().rowCount()];
    var dictionary = new StringDictionary();
    long[] codes =
        cells.convertCells(row -> {
          double value = Double.longBitsToDouble(floats.values()[row]);
          nulls[row] = floats.isNull(row) || !Double.isFinite(value);
          if (!nulls[row] && value == Math.rint(value)) {
            throw new CellException(
                "is a float or decimal, which has several spellings in a string column. Write the column as strings, or as integers that can be null");
          }
          return nulls[row] ? 0 : dictionary.intern(Double.toString(value));
        });
    return new ValueColumn(ColumnType.STRING, codes, nulls, dictionary.toArray());
  }

  /** A float32 column holds the nearest float32 to a {@code --null-value}. */
  private ValueColumn markNullFloats(String columnName, SourceColumn.Typed typed) {
    if (typed.column().type() != ColumnType.FLOAT64) {
      return typed.column();
    }
    var nullValues = new LongArraySet();
    spelling
        .listNullNumbers(columnName, ColumnType.FLOAT64)
        .forEach(bits ->
            nullValues.add(
                Double.doubleToRawLongBits(typed.roundFloat(Double.longBitsToDouble(bits)))));
    return NullNumbers.markNulls(typed.column(), nullValues);
  }

  private ValueColumn convertTyped(ColumnCells cells, ValueColumn source, ColumnType type) {
    if (source.type() == type
        && (type != ColumnType.STRING || canKeepStrings(cells.name(), source))) {
      return source;
    }
    if (source.type() == ColumnType.INT64 && type == ColumnType.FLOAT64) {
      long[] values = source.values();
      long[] bits = cells.convertCells(row -> Double.doubleToRawLongBits((double) values[row]));
      return new ValueColumn(type, bits, source.nulls());
    }
    if (source.type() == ColumnType.FLOAT64 && type == ColumnType.INT64) {
      return convertWholeFloats(cells, source);
    }
    return parseCells(cells, type);
  }

  private static ValueColumn roundDecimals(@Nullable BigDecimal[] decimals) {
    long[] bits = new long[decimals.length];
    boolean[] nulls = new boolean[decimals.length];
    for (int row = 0; row < bits.length; row++) {
      BigDecimal decimal = decimals[row];
      nulls[row] = decimal == null;
      bits[row] = decimal == null ? 0 : Double.doubleToRawLongBits(decimal.doubleValue());
    }
    return new ValueColumn(ColumnType.FLOAT64, bits, nulls);
  }

  /** UTF-8 cannot hold half a surrogate pair, which a JSON escape can spell. */
  static boolean isValidString(String text, int maxLength) {
    if (text.length() > maxLength) {
      return false;
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  static String requireValidString(String text, int maxLength) {
    if (!isValidString(text, maxLength)) {
      throw new CellException("is not Unicode text of at most %d characters".formatted(maxLength));
    }
    return text;
  }

  private boolean canKeepStrings(String columnName, ValueColumn column) {
    NullMarkers markers = spelling.getNullMarkers(columnName);
    return Arrays.stream(column.dictionary())
        .allMatch(text ->
            isValidString(text, MAX_STRING_LENGTH)
                && !markers.isNull(text, true, ColumnType.STRING));
  }

  /** Data frames turn an integer column with missing values into floats with NaN. */
  private static ValueColumn convertWholeFloats(ColumnCells cells, ValueColumn source) {
    boolean[] nulls = new boolean[cells.chunk().rowCount()];
    long[] values =
        cells.convertCells(row -> {
          double value = Double.longBitsToDouble(source.values()[row]);
          nulls[row] = source.isNull(row) || Double.isNaN(value);
          if (!nulls[row] && value != Math.rint(value)) {
            throw TextValues.createIntegerError();
          }
          if (!nulls[row] && Math.abs(value) >= 0x1p53) {
            throw new CellException(
                "is a float of 2^53 or more, so it may have lost digits. Write the column as int64");
          }
          return (long) value;
        });
    return new ValueColumn(ColumnType.INT64, values, nulls);
  }

  private ValueColumn parseCells(ColumnCells cells, ColumnType type) {
    SourceColumn column = cells.column();
    boolean[] nulls = new boolean[cells.chunk().rowCount()];
    var dictionary = new StringDictionary();
    NullMarkers markers = spelling.getNullMarkers(cells.name());
    boolean hasNullNumbers = !spelling.listNullNumbers(cells.name(), type).isEmpty();
    long[] values =
        cells.convertCells(row -> {
          long plain =
              column instanceof SourceColumn.Text untyped && !hasNullNumbers
                  ? parsePlainNumber(untyped, row, type)
                  : PlainNumbers.NOT_PLAIN;
          if (plain != PlainNumbers.NOT_PLAIN) {
            return plain;
          }
          String text = column.getText(row);
          boolean isLiteral =
              !(column instanceof SourceColumn.Text untyped) || untyped.isLiteral()[row];
          if (text == null || markers.isNull(text, isLiteral, type)) {
            nulls[row] = true;
            return 0;
          }
          TextValues numbers = hasStandardSpelling(column, row) ? TextValues.STANDARD : spelling;
          return switch (type) {
            case FLOAT64 ->
                Double.doubleToRawLongBits(numbers.parseDouble(removeCurrency(cells.name(), text)));
            case INT64 -> numbers.parseLong(removeCurrency(cells.name(), text));
            case BOOLEAN -> TextValues.parseBoolean(text) ? 1 : 0;
            case STRING -> dictionary.intern(requireValidString(text, MAX_STRING_LENGTH));
          };
        });
    return new ValueColumn(type, values, nulls, dictionary.toArray());
  }

  private static boolean hasStandardSpelling(SourceColumn column, int row) {
    return column instanceof SourceColumn.Text text
        ? text.jsonNumbers().get(row)
        : column instanceof SourceColumn.Decimals;
  }

  /** A column loses its currency symbol, so amounts in two currencies would be confused. */
  private String removeCurrency(String columnName, String text) {
    Matcher amount = hasCurrencySymbol(text) ? CURRENCY_AMOUNT.matcher(text) : null;
    if (amount == null || !amount.matches()) {
      return text;
    }
    String symbol = amount.group(2);
    String expectedSymbol = currenciesByColumn.computeIfAbsent(columnName, _ -> symbol);
    if (!symbol.equals(expectedSymbol)) {
      throw new CellException(
          "has another currency symbol than the column's '%s'. Put the currency in its own column"
              .formatted(expectedSymbol));
    }
    return amount.group(1) + amount.group(3);
  }

  private static boolean hasCurrencySymbol(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.getType(text.charAt(index)) == Character.CURRENCY_SYMBOL) {
        return true;
      }
    }
    return false;
  }

  private long parsePlainNumber(SourceColumn.Text column, int row, ColumnType type) {
    return switch (type) {
      case INT64 -> PlainNumbers.parseInteger(column, row);
      case FLOAT64 -> {
        double value = PlainNumbers.parseDecimal(column, row, spelling.getDecimalPoint());
        yield Double.isNaN(value) ? PlainNumbers.NOT_PLAIN : Double.doubleToRawLongBits(value);
      }
      case BOOLEAN, STRING -> PlainNumbers.NOT_PLAIN;
    };
  }
}
