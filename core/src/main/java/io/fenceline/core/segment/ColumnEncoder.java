package io.fenceline.core.segment;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes the sections of a {@link SegmentColumn}. Every value is restored bit for bit. */
final class ColumnEncoder {
  private static final double MAX_SCALE = 1e12;

  private ColumnEncoder() {}

  /**
   * Encodes {@code column} with its rows in {@code order}.
   *
   * @param values the column's values in that order; overwritten
   */
  static List<MemorySegment> encode(ValueColumn column, int[] order, long[] values) {
    boolean[] nullFlags = column.nulls();
    BitSet nulls = nullFlags == null ? new BitSet() : gatherFlags(nullFlags, order);
    // Null rows repeat a value of the column, so that they do not widen its codes.
    int firstValueRow = nulls.nextClearBit(0);
    boolean hasValues = firstValueRow < values.length;
    long filler = hasValues ? values[firstValueRow] : 0;
    nulls.stream().forEach(row -> values[row] = filler);

    double scale = column.type() == ColumnType.FLOAT64 ? convertToDecimals(values) : 1;
    String[] dictionary =
        column.type() == ColumnType.STRING && hasValues
            ? compactDictionary(column.dictionary(), values)
            : new String[0];
    return List.of(
        MemorySegment.ofArray(new double[] {scale}),
        PackedLongsEncoder.encodeForScans(values),
        Bitmap.encode(nulls).memory(),
        StringTable.encode(dictionary).memory());
  }

  static BitSet gatherFlags(boolean[] flags, int[] order) {
    var rows = new BitSet();
    for (int row = 0; row < order.length; row++) {
      if (flags[order[row]]) {
        rows.set(row);
      }
    }
    return rows;
  }

  /**
   * If every value is exactly an integer divided by one power of ten, replaces {@code bits} by the
   * integers and returns that power. Otherwise leaves them unchanged.
   */
  private static double convertToDecimals(long[] bits) {
    double scale = 1;
    int row = 0;
    while (row < bits.length) {
      if (Double.doubleToRawLongBits(scaleValue(bits[row], scale) / scale) == bits[row]) {
        row++;
      } else if (scale < MAX_SCALE) {
        scale *= 10;
        row = 0;
      } else {
        return SegmentColumn.RAW_BITS_SCALE;
      }
    }
    for (int index = 0; index < bits.length; index++) {
      bits[index] = scaleValue(bits[index], scale);
    }
    return scale;
  }

  private static long scaleValue(long bits, double scale) {
    return (long) Math.rint(Double.longBitsToDouble(bits) * scale);
  }

  /** Drops unused and repeated entries, and renumbers {@code codes}. */
  private static String[] compactDictionary(String[] dictionary, long[] codes) {
    var compacted = new StringDictionary();
    int[] newCodes = new int[dictionary.length];
    Arrays.fill(newCodes, -1);
    for (int row = 0; row < codes.length; row++) {
      int code = (int) codes[row];
      if (newCodes[code] < 0) {
        newCodes[code] = compacted.intern(dictionary[code]);
      }
      codes[row] = newCodes[code];
    }
    return compacted.toArray();
  }
}
