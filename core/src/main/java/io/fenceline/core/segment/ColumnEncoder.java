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
   * @param buffer working memory of one element a row
   */
  static List<MemorySegment> encode(ValueColumn column, int[] order, long[] buffer) {
    boolean[] nullFlags = column.nulls();
    BitSet nulls = nullFlags == null ? new BitSet() : gatherFlags(nullFlags, order);
    int firstValuePosition = nulls.nextClearBit(0);
    boolean hasValues = firstValuePosition < order.length;
    long[] values = column.values();
    if (nullFlags != null && !nulls.isEmpty()) {
      // Null rows repeat a value of the column, so that they do not widen its codes.
      replaceNulls(values, nullFlags, hasValues ? values[order[firstValuePosition]] : 0, buffer);
      values = buffer;
    }
    double scale = column.type() == ColumnType.FLOAT64 ? findScale(values, order.length) : 1;
    String[] dictionary = {};
    if (column.type() == ColumnType.FLOAT64 && scale != SegmentColumn.RAW_BITS_SCALE) {
      scaleValues(values, scale, buffer);
      values = buffer;
    } else if (column.type() == ColumnType.STRING && hasValues) {
      dictionary = compactDictionary(column.dictionary(), values, order, buffer);
      values = buffer;
    }
    return List.of(
        MemorySegment.ofArray(new double[] {scale}),
        PackedLongsEncoder.encodeForScans(values, order),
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

  private static void replaceNulls(long[] values, boolean[] nulls, long filler, long[] target) {
    for (int row = 0; row < target.length; row++) {
      target[row] = nulls[row] ? filler : values[row];
    }
  }

  /** Returns the least power of ten, if any, such that each value is an integer divided by it. */
  private static double findScale(long[] bits, int rowCount) {
    double scale = 1;
    int row = 0;
    while (row < rowCount) {
      if (Double.doubleToRawLongBits(scaleValue(bits[row], scale) / scale) == bits[row]) {
        row++;
      } else if (scale < MAX_SCALE) {
        scale *= 10;
        row = 0;
      } else {
        return SegmentColumn.RAW_BITS_SCALE;
      }
    }
    return scale;
  }

  private static void scaleValues(long[] bits, double scale, long[] target) {
    for (int row = 0; row < target.length; row++) {
      target[row] = scaleValue(bits[row], scale);
    }
  }

  private static long scaleValue(long bits, double scale) {
    return (long) Math.rint(Double.longBitsToDouble(bits) * scale);
  }

  /** Drops unused and repeated entries, and writes the new codes to {@code target}. */
  private static String[] compactDictionary(
      String[] dictionary, long[] codes, int[] order, long[] target) {
    var compacted = new StringDictionary();
    int[] newCodes = new int[dictionary.length];
    Arrays.fill(newCodes, -1);
    for (int row : order) {
      int code = (int) codes[row];
      if (newCodes[code] < 0) {
        newCodes[code] = compacted.intern(dictionary[code]);
      }
      target[row] = newCodes[code];
    }
    return compacted.toArray();
  }
}
