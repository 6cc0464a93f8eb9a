package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.NumberReader;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column of a segment for a scan, with the scan's codes for strings. Not thread-safe.
 */
final class ColumnDecoder {
  private final @Nullable NumberReader numbers;
  private final @Nullable StringCodes stringCodes;

  ColumnDecoder(Segment segment, String name, StringDictionary strings) {
    SegmentColumn column = segment.findColumn(name);
    numbers = column == null ? null : column.createNumberReader();
    stringCodes =
        column == null || column.getDictionary().size() == 0
            ? null
            : new StringCodes(column.getDictionary(), strings::intern);
  }

  boolean hasStrings() {
    return stringCodes != null;
  }

  /** Returns the scan's code for an index of the segment's dictionary. */
  double translateIndex(double index) {
    return requireNonNull(stringCodes).translate(index);
  }

  /**
   * Reads a string as {@code stringBase} plus its index in the segment's dictionary. May overwrite
   * elements after its rows, so runs must be read in the order of their offsets.
   */
  void read(int fromRow, int toRow, double[] target, int offset, double stringBase) {
    int end = offset + toRow - fromRow;
    if (numbers == null) {
      Arrays.fill(target, offset, end, Double.NaN);
      return;
    }
    numbers.readNumbers(fromRow, toRow, target, offset);
    for (int index = offset; stringCodes != null && index < end; index++) {
      target[index] += stringBase;
    }
  }
}
