package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Segment;

/**
 * The rows [fromRow, toRow) of one key in a segment, at least one.
 *
 * @param offset the row of {@code fromRow} in the reader's table
 */
record Run(SegmentCursor cursor, int fromRow, int toRow, int offset) {
  Segment getSegment() {
    return cursor.segment;
  }

  int getEndOffset() {
    return offset + toRow - fromRow;
  }

  /** Tells whether all event times of this run are before those of {@code next}. */
  boolean precedes(Run next) {
    Segment left = getSegment();
    Segment right = next.getSegment();
    return left.getStatistics().maxEventTime() < right.getStatistics().minEventTime()
        || left.getEventTimes().get(toRow - 1) < right.getEventTimes().get(next.fromRow);
  }
}
