package io.fenceline.core.segment;

import org.jspecify.annotations.Nullable;

/**
 * Decodes a column as the engine's numbers: NaN for a null or non-finite value, and the dictionary
 * index for a string. It needs the module jdk.incubator.vector. Immutable.
 */
public final class NumberReader {
  private final PackedLongs values;
  private final double scale;
  private final @Nullable Bitmap nulls;
  private final @Nullable CodeVectors vectors;

  NumberReader(PackedLongs values, double scale, Bitmap nulls) {
    this.values = values;
    this.scale = scale;
    this.nulls = nulls.memory().byteSize() == 0 ? null : nulls;
    vectors = scale == SegmentColumn.RAW_BITS_SCALE ? null : values.createVectors(scale);
  }

  /**
   * Decodes the rows [fromRow, toRow) into {@code target} at {@code offset}. It may overwrite up to
   * {@link SegmentColumn#MAX_OVERRUN} further elements, and is fastest if {@code target} has them.
   */
  public void readNumbers(int fromRow, int toRow, double[] target, int offset) {
    int shift = offset - fromRow;
    int row = vectors == null ? fromRow : vectors.convertRows(fromRow, toRow, target, offset);
    if (row < toRow) {
      values.readNumbers(row, toRow, scale, target, shift);
    }
    if (nulls != null) {
      for (row = nulls.findNext(fromRow, toRow);
          row < toRow;
          row = nulls.findNext(row + 1, toRow)) {
        target[row + shift] = Double.NaN;
      }
    }
  }
}
