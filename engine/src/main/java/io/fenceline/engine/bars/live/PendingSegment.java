package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.Segment;
import java.util.ArrayDeque;
import java.util.Deque;

/** The rows of a segment whose known time the aggregator has not reached yet. Not thread-safe. */
final class PendingSegment {
  /** A part is split when a pass over it keeps this many rows for each that it drains. */
  private static final int MAX_KEPT_RATIO = 32;

  private final Segment segment;
  private final int[] slotsByKeyIndex;

  /** The rows of each part become known before those of the next. No part is empty. */
  private final Deque<PendingRows> parts = new ArrayDeque<>();

  /** Selects the rows of {@code segment} that become known after {@code afterTime}. */
  PendingSegment(Segment segment, long afterTime, AggregatorKeys keys) {
    this.segment = segment;

    PendingRows rows;
    try {
      slotsByKeyIndex = keys.resolveSlots(segment.getKeys());
      rows = PendingRows.of(segment);
    } finally {
      segment.verifyReads();
    }
    if (rows.hasRowsKnownBy(afterTime)) {
      rows.drainRows(afterTime, (_, _, _) -> {});
    }
    pushPart(rows);
  }

  private boolean hasRowsKnownBy(long time) {
    return !parts.isEmpty() && parts.getFirst().hasRowsKnownBy(time);
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Removes the rows known by {@code time}, and passes on those that {@code view} covers. */
  void drainRows(long time, DatasetView view, RowDecoder.VersionSink sink) {
    while (hasRowsKnownBy(time)) {
      PendingRows part = parts.pop();
      int oldRowCount = part.getRowCount();
      try {
        part.drainRows(time, new RowDecoder(segment, slotsByKeyIndex, view, sink));
      } finally {
        segment.verifyReads();
      }
      if (part.getRowCount() / MAX_KEPT_RATIO > oldRowCount - part.getRowCount()) {
        PendingRows earlierPart = part.takeEarlierRows();
        pushPart(part);
        part = earlierPart;
      }
      pushPart(part);
    }
  }

  private void pushPart(PendingRows part) {
    if (part.getRowCount() > 0) {
      parts.push(part);
    }
  }
}
