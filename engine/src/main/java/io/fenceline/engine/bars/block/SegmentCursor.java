package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Segment;

/** A range of one key's rows in a segment. It visits keys in ascending order. Not thread-safe. */
final class SegmentCursor {
  final Segment segment;
  int fromRow;
  int toRow;

  /** The index of {@link #fromRow} in the reader's buffers. */
  int offset;

  private final int[] slots;
  private int keyIndex;

  SegmentCursor(Segment segment, int[] slots) {
    this.segment = segment;
    this.slots = slots;
  }

  /** Selects a key's rows in (afterTime, throughTime], and tells whether there are any. */
  boolean selectRows(int slot, long afterTime, long throughTime) {
    if (!segment.getStatistics().overlapsEventTimes(afterTime, throughTime)) {
      return false;
    }
    while (keyIndex < slots.length && slots[keyIndex] < slot) {
      keyIndex++;
    }
    if (keyIndex == slots.length || slots[keyIndex] != slot) {
      return false;
    }
    fromRow = segment.findFirstRowAfter(keyIndex, afterTime);
    toRow = segment.findFirstRowAfter(keyIndex, throughTime);
    return fromRow < toRow;
  }
}
