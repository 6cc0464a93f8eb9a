package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects each key's last rows from the segments of one dataset that precede a scan's bars.
 *
 * <p>Invariant: every version after a key's cutoff time is selected. Not thread-safe.
 */
final class KeyCutoffs {
  /** A fold needs rows that were not selected. */
  static final class MissingRowsException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final class SelectedRows {
    long rowCount;
    long minEventTime = Long.MAX_VALUE;
  }

  private final long minRowCount;
  private final Map<String, SelectedRows> rowsByKey = new HashMap<>();

  KeyCutoffs(long minRowCount) {
    this.minRowCount = minRowCount;
  }

  /** Tells whether a segment with {@code keys} can have a row to select. */
  boolean needsSegment(StringTable keys, long maxEventTime) {
    return Arrays.stream(keys.toArray()).anyMatch(key -> getCutoffTime(key) < maxEventTime);
  }

  /** It selects the fewest rows if the newest segments come first. */
  SegmentSlice selectRows(Segment segment) {
    var bounds = new IntArrayList();
    int rowCount = 0;
    for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
      String key = segment.getKeys().getString(keyIndex);
      int toRow = segment.getKeyStart(keyIndex + 1);
      SelectedRows rows = rowsByKey.computeIfAbsent(key, _ -> new SelectedRows());
      int count =
          (int) Math.min(toRow - segment.getKeyStart(keyIndex), minRowCount - rows.rowCount);
      if (count > 0) {
        rows.rowCount += count;
        rows.minEventTime = Math.min(rows.minEventTime, segment.getEventTimes().get(toRow - count));
      }
      int fromRow = segment.findFirstRowAfter(keyIndex, getCutoffTime(key));
      if (fromRow < toRow) {
        bounds.add(fromRow);
        bounds.add(toRow);
        rowCount += toRow - fromRow;
      }
    }
    return new SegmentSlice(segment, bounds.toIntArray(), rowCount);
  }

  /**
   * Returns the time after which a load of {@code rowCount} earlier rows may read, instead of
   * {@code afterTime}. Throws if the fold has asked for more rows than were selected.
   */
  long limitLoad(String key, long afterTime, int rowCount) {
    long cutoffTime = getCutoffTime(key);
    if (afterTime < cutoffTime && rowCount > minRowCount) {
      throw new MissingRowsException();
    }
    return Math.max(afterTime, cutoffTime);
  }

  private long getCutoffTime(String key) {
    SelectedRows rows = rowsByKey.get(key);
    return rows == null || rows.rowCount < minRowCount ? Long.MIN_VALUE : rows.minEventTime - 1;
  }
}
