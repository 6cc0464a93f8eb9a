package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One value column of a {@link Segment}. Immutable and thread-safe. */
public final class SegmentColumn {
  /** The elements after its rows that a {@link NumberReader} may overwrite. */
  public static final int MAX_OVERRUN = 7;

  /** The scale of a FLOAT64 column that stores IEEE 754 bits instead of scaled integers. */
  static final double RAW_BITS_SCALE = 0;

  /** Of a larger dictionary, a batch with fewer rows gets only the strings that it uses. */
  private static final int MAX_SHARED_DICTIONARY_BYTES = 1 << 20;

  private final ColumnType type;
  private final double scale;
  private final PackedLongs values;
  private final Bitmap nulls;
  private final StringTable dictionary;
  private volatile String @Nullable [] decodedDictionary;

  SegmentColumn(ColumnType type, IntFunction<MemorySegment> sections) {
    this.type = type;
    scale = sections.apply(0).get(JAVA_DOUBLE_UNALIGNED, 0);
    values = new PackedLongs(sections.apply(1));
    nulls = new Bitmap(sections.apply(2));
    dictionary = new StringTable(sections.apply(3));
  }

  /** Returns the strings that the values of a STRING column index. */
  public StringTable getDictionary() {
    return dictionary;
  }

  public NumberReader createNumberReader() {
    return new NumberReader(values, scale, nulls);
  }

  static double toNumber(long stored, double scale) {
    double value = scale == RAW_BITS_SCALE ? Double.longBitsToDouble(stored) : stored / scale;
    return Double.isFinite(value) ? value : Double.NaN;
  }

  /**
   * Decodes the first {@code count} of {@code rows} as the bits of a {@link NumberReader}'s values.
   */
  public void gatherNumberBits(int[] rows, int count, long[] target) {
    values.gather(rows, count, target);
    boolean hasNulls = nulls.memory().byteSize() > 0;
    for (int index = 0; index < count; index++) {
      boolean isNull = hasNulls && nulls.contains(rows[index]);
      target[index] =
          Double.doubleToRawLongBits(isNull ? Double.NaN : toNumber(target[index], scale));
    }
  }

  boolean hasValue(int row) {
    return !nulls.contains(row) && !Double.isNaN(toNumber(values.get(row), scale));
  }

  /** Returns the rows for which {@link #hasValue} is false. */
  Bitmap findRowsWithoutValue(int rowCount) {
    if (scale != RAW_BITS_SCALE) {
      return nulls;
    }
    var rows = new BitSet();
    IntStream.range(0, rowCount).filter(row -> !hasValue(row)).forEach(rows::set);
    return Bitmap.encode(rows);
  }

  ValueColumn readValues(int fromRow, int toRow) {
    long[] bits = new long[toRow - fromRow];
    values.read(fromRow, toRow, bits, 0);
    return createColumn(
        bits, nulls.findNext(fromRow, toRow) == toRow ? null : nulls.toArray(fromRow, toRow));
  }

  ValueColumn gatherValues(int[] rows) {
    long[] bits = new long[rows.length];
    values.gather(rows, rows.length, bits);
    return createColumn(bits, nulls.memory().byteSize() == 0 ? null : nulls.gather(rows));
  }

  /** Returns the UTF-8 bytes of the strings in {@code rows}, counting each use. */
  long countStringBytes(int[] rows) {
    if (type != ColumnType.STRING) {
      return 0;
    }
    long[] codes = new long[rows.length];
    values.gather(rows, rows.length, codes);
    boolean hasNulls = nulls.memory().byteSize() > 0;
    long byteCount = 0;
    for (int index = 0; index < rows.length; index++) {
      if (!hasNulls || !nulls.contains(rows[index])) {
        byteCount += dictionary.getByteCount((int) codes[index]);
      }
    }
    return byteCount;
  }

  /** Replaces {@code codes} with indexes of the result, which keeps the dictionary's order. */
  private String[] decodeUsedStrings(long[] codes, boolean @Nullable [] nullFlags) {
    long[] usedCodes =
        IntStream.range(0, codes.length)
            .filter(row -> nullFlags == null || !nullFlags[row])
            .mapToLong(row -> codes[row])
            .sorted()
            .distinct()
            .toArray();
    Arrays.setAll(codes, row -> Math.max(0, Arrays.binarySearch(usedCodes, codes[row])));
    return Arrays.stream(usedCodes)
        .mapToObj(code -> dictionary.getString((int) code))
        .toArray(String[]::new);
  }

  private ValueColumn createColumn(long[] bits, boolean @Nullable [] nullFlags) {
    if (type == ColumnType.FLOAT64 && scale != RAW_BITS_SCALE) {
      for (int index = 0; index < bits.length; index++) {
        bits[index] = Double.doubleToRawLongBits(bits[index] / scale);
      }
    }
    if (dictionary.memory().byteSize() > MAX_SHARED_DICTIONARY_BYTES
        && bits.length < dictionary.size()) {
      return new ValueColumn(type, bits, nullFlags, decodeUsedStrings(bits, nullFlags));
    }
    String[] strings = decodedDictionary;
    if (strings == null) {
      strings = dictionary.toArray();
      decodedDictionary = strings;
    }
    return new ValueColumn(type, bits, nullFlags, strings);
  }
}
