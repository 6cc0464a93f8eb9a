package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.DecodeBuffer;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column of a segment ahead of the scan. Most keys have a few dozen rows, too few for
 * vector loops and memory prefetching, so their runs are copied from a window that spans many keys.
 * Not thread-safe.
 */
final class ColumnWindow {
  /** Keeps the window a small fraction of its segment, since a scan may open many small ones. */
  private static final int MIN_WINDOWS_PER_SEGMENT = 64;

  private final @Nullable SegmentColumn column;
  private final @Nullable StringCodes stringCodes;
  private final int segmentRowCount;
  private final DecodeBuffer buffer;
  private final double[] window;
  private int firstRow;
  private int endRow;

  ColumnWindow(SegmentCursor cursor, String name, StringDictionary strings, DecodeBuffer buffer) {
    Segment segment = cursor.segment;
    this.buffer = buffer;
    column = segment.findColumn(name);
    stringCodes =
        column == null || column.getDictionary().size() == 0
            ? null
            : new StringCodes(column.getDictionary(), strings::intern);
    segmentRowCount = segment.getStatistics().rowCount();
    window =
        new double
            [Math.min(
                cursor.readsMostKeys ? DecodeBuffer.ROW_COUNT : 0,
                segmentRowCount / MIN_WINDOWS_PER_SEGMENT)];
  }

  void read(int fromRow, int toRow, double[] target, int offset) {
    int rowCount = toRow - fromRow;
    if (column == null) {
      Arrays.fill(target, offset, offset + rowCount, Double.NaN);
      return;
    }
    boolean isInWindow = fromRow >= firstRow && toRow <= endRow;
    if (!isInWindow && rowCount > window.length / 2) {
      column.readNumbers(fromRow, toRow, target, offset, buffer);
    } else {
      if (!isInWindow) {
        firstRow = fromRow;
        endRow = Math.min(segmentRowCount, fromRow + window.length);
        column.readNumbers(firstRow, endRow, window, 0, buffer);
      }
      System.arraycopy(window, fromRow - firstRow, target, offset, rowCount);
    }
    for (int index = offset; stringCodes != null && index < offset + rowCount; index++) {
      target[index] = stringCodes.translate(target[index]);
    }
  }
}
