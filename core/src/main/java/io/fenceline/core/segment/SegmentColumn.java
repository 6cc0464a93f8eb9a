package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One value column of a {@link Segment}. Immutable and thread-safe. */
public final class SegmentColumn {
  /** The scale of a FLOAT64 column that stores IEEE 754 bits instead of scaled integers. */
  static final double RAW_BITS_SCALE = 0;

  private final ColumnType type;
  private final double scale;
  private final PackedLongs values;
  private final Bitmap nulls;
  private final StringTable dictionary;
  private volatile String @Nullable [] decodedDictionary;

  SegmentColumn(ColumnType type, Iterator<MemorySegment> sections) {
    this.type = type;
    scale = sections.next().get(JAVA_DOUBLE_UNALIGNED, 0);
    values = new PackedLongs(sections.next());
    nulls = new Bitmap(sections.next());
    dictionary = new StringTable(sections.next());
  }

  /** Returns the strings that the values of a STRING column index. */
  public StringTable getDictionary() {
    return dictionary;
  }

  /**
   * Decodes the rows [fromRow, toRow) as the engine's numbers: NaN for a null or non-finite value,
   * and the dictionary index for a string.
   */
  public void readNumbers(
      int fromRow, int toRow, double[] target, int offset, DecodeBuffer buffer) {
    for (int row = fromRow; row < toRow; row += DecodeBuffer.ROW_COUNT) {
      int count = Math.min(DecodeBuffer.ROW_COUNT, toRow - row);
      decodeNumbers(row, count, target, offset + row - fromRow, buffer);
    }
    for (int row = nulls.findNext(fromRow, toRow);
        row < toRow;
        row = nulls.findNext(row + 1, toRow)) {
      target[offset + row - fromRow] = Double.NaN;
    }
  }

  private void decodeNumbers(
      int fromRow, int count, double[] target, int offset, DecodeBuffer buffer) {
    double divisor = scale;
    if (divisor == RAW_BITS_SCALE) {
      values.read(fromRow, fromRow + count, buffer.longs, 0);
      for (int index = 0; index < count; index++) {
        double value = Double.longBitsToDouble(buffer.longs[index]);
        target[offset + index] = Double.isFinite(value) ? value : Double.NaN;
      }
      return;
    }
    values.readDoubles(fromRow, count, target, offset, buffer);
    if (divisor != 1) {
      for (int index = offset; index < offset + count; index++) {
        target[index] /= divisor;
      }
    }
  }

  /**
   * Decodes the first {@code count} of {@code rows} as the bits of {@link #readNumbers}' values.
   */
  public void gatherNumberBits(int[] rows, int count, long[] target) {
    values.gather(rows, count, target);
    boolean hasNulls = nulls.memory().byteSize() > 0;
    for (int index = 0; index < count; index++) {
      long stored = target[index];
      double value = scale == RAW_BITS_SCALE ? Double.longBitsToDouble(stored) : stored / scale;
      boolean isNull = !Double.isFinite(value) || (hasNulls && nulls.contains(rows[index]));
      target[index] = Double.doubleToRawLongBits(isNull ? Double.NaN : value);
    }
  }

  ValueColumn readValues(int fromRow, int toRow) {
    long[] bits = new long[toRow - fromRow];
    values.read(fromRow, toRow, bits, 0);
    if (type == ColumnType.FLOAT64 && scale != RAW_BITS_SCALE) {
      for (int index = 0; index < bits.length; index++) {
        bits[index] = Double.doubleToRawLongBits(bits[index] / scale);
      }
    }
    String[] strings = decodedDictionary;
    if (strings == null) {
      strings = dictionary.toArray();
      decodedDictionary = strings;
    }
    return new ValueColumn(type, bits, nulls.toArray(fromRow, toRow), strings);
  }
}
