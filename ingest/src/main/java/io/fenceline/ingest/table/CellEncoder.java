package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Builds a typed column from a binary format's cells. It never asks for a null cell's value. */
record CellEncoder(
    String columnName, int rowCount, boolean @Nullable [] nulls, IntFunction<String> locator) {

  /** Bounds the length of a decimal's text. */
  private static final int MAX_DECIMAL_SCALE = 1000;

  static boolean[] findNulls(int rowCount, IntPredicate isNull) {
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = isNull.test(row);
    }
    return nulls;
  }

  long[] collectValues(IntToLongFunction getValue) {
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (hasValue(row)) {
        values[row] = getValue.applyAsLong(row);
      }
    }
    return values;
  }

  SourceColumn encodeBooleans(IntPredicate getValue) {
    long[] values = collectValues(row -> getValue.test(row) ? 1 : 0);
    return SourceColumn.Typed.of(ColumnType.BOOLEAN, values, nulls);
  }

  SourceColumn encodeFloats(int bitCount, IntToDoubleFunction getValue) {
    long[] bits = collectValues(row -> Double.doubleToRawLongBits(getValue.applyAsDouble(row)));
    return SourceColumn.Typed.ofFloats(bits, nulls, bitCount);
  }

  SourceColumn encodeDecimals(int scale, IntFunction<BigDecimal> getValue) {
    if (scale < -MAX_DECIMAL_SCALE || scale > MAX_DECIMAL_SCALE) {
      throw new IllegalArgumentException("a decimal has the unsupported scale " + scale);
    }
    BigDecimal[] cells = new BigDecimal[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (hasValue(row)) {
        cells[row] = getValue.apply(row);
      }
    }
    return new SourceColumn.Decimals(cells);
  }

  /** Builds ISO text, such as 09:30:00.25, from counts of {@code unit} since midnight. */
  SourceColumn encodeTimesOfDay(IntToLongFunction getCount, ChronoUnit unit) {
    var dictionary = new StringDictionary();
    long[] codes =
        collectValues(row -> {
          long nanos = Duration.of(getCount.applyAsLong(row), unit).toNanos();
          return dictionary.intern(
              LocalTime.ofNanoOfDay(nanos).format(DateTimeFormatter.ISO_LOCAL_TIME));
        });
    return new SourceColumn.Typed(
        new ValueColumn(ColumnType.STRING, codes, nulls, dictionary.toArray()));
  }

  SourceColumn encodeIntegers(long[] values) {
    return SourceColumn.Typed.of(ColumnType.INT64, values, nulls);
  }

  /** A value above the int64 range must be a null value of {@code options}. */
  SourceColumn encodeUnsignedIntegers(long[] values, ReadOptions options) {
    if (Arrays.stream(values).allMatch(value -> value >= 0)) {
      return encodeIntegers(values);
    }
    Set<String> markers = new HashSet<>(options.nullValues());
    markers.addAll(ColumnNames.listColumnNullValues(options, columnName));
    boolean[] allNulls =
        findNulls(
            rowCount,
            row ->
                !hasValue(row)
                    || (values[row] < 0 && markers.contains(Long.toUnsignedString(values[row]))));
    var encoder = new CellEncoder(columnName, rowCount, allNulls, locator);
    encoder.checkNonNegative(
        values,
        value ->
            "'%1$s' exceeds the int64 range. If it marks a missing value, pass --null-value %1$s"
                .formatted(Long.toUnsignedString(value)));
    return encoder.encodeIntegers(values);
  }

  /** Builds a string column; {@code internCell} adds a row's bytes to {@code dictionary}. */
  SourceColumn encodeStrings(Utf8Dictionary dictionary, IntToLongFunction internCell) {
    return createStrings(collectValues(internCell), dictionary);
  }

  /** Builds a string column from each row's index into {@code values}. Overwrites the indexes. */
  SourceColumn encodeIndexedStrings(long[] indexes, byte[][] values) {
    // Few values come from the file's dictionaries, and finding their repeats would gain little.
    String[] strings = values.length <= rowCount / 4 ? Utf8Dictionary.decodeValues(values) : null;
    if (strings != null) {
      return new SourceColumn.Typed(new ValueColumn(ColumnType.STRING, indexes, nulls, strings));
    }
    var dictionary = new Utf8Dictionary();
    // A null row has the index 0, even if there are no values.
    int[] codes = new int[Math.max(1, values.length)];
    for (int index = 0; index < values.length; index++) {
      codes[index] = dictionary.intern(values[index], 0, values[index].length);
    }
    replaceIndexes(indexes, codes);
    return createStrings(indexes, dictionary);
  }

  private static void replaceIndexes(long[] indexes, int[] codes) {
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = codes[(int) indexes[row]];
    }
  }

  private SourceColumn createStrings(long[] codes, Utf8Dictionary dictionary) {
    checkNonNegative(
        codes,
        _ ->
            "the value is not UTF-8 text. Write binary values such as UUIDs as strings, or name the other value columns with --columns");
    return new SourceColumn.Typed(
        new ValueColumn(ColumnType.STRING, codes, nulls, dictionary.toArray()));
  }

  boolean hasValue(int row) {
    return nulls == null || !nulls[row];
  }

  private void checkNonNegative(long[] values, LongFunction<String> describeValue) {
    for (int row = 0; row < rowCount; row++) {
      if (values[row] < 0 && hasValue(row)) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            "%s, column '%s': %s"
                .formatted(locator.apply(row), columnName, describeValue.apply(values[row])));
      }
    }
  }
}
