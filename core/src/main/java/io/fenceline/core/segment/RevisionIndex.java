package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Lists, in row order and with their known times, a segment's rows that are late, deleted or one of
 * several versions. A scan that walks it need not read the known times of the other rows.
 *
 * @param knownTimeOffset the stamp of a feed batch, whose stored known times are 0; otherwise 0
 * @param commitStamp the least time of every row
 */
public record RevisionIndex(MemorySegment memory, long knownTimeOffset, long commitStamp) {
  private static final int DELETED = 1;
  private static final int SUPERSEDED = 2;
  private static final int ROW_SHIFT = 2;

  static MemorySegment encode(
      BitSet late, BitSet deleted, BitSet superseded, IntToLongFunction knownTimes) {
    var rows = (BitSet) late.clone();
    rows.or(deleted);
    superseded.stream().forEach(row -> rows.set(row, row + 2));
    var words = new LongArrayList(2 * rows.cardinality() + 1);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int flags = (deleted.get(row) ? DELETED : 0) | (superseded.get(row) ? SUPERSEDED : 0);
      words.add(((long) row << ROW_SHIFT) | flags);
      words.add(knownTimes.applyAsLong(row));
    }
    words.add((long) Integer.MAX_VALUE << ROW_SHIFT);
    return MemorySegment.ofArray(words.toLongArray());
  }

  /** Returns the first entry with a row of at least {@code row}. {@code hint} is a guess of it. */
  public int findEntry(int row, int hint) {
    int entryCount = (int) (memory.byteSize() / 16);
    return BinarySearch.findFirstNear(0, entryCount, hint, entry -> getRow(entry) >= row);
  }

  /** Returns an entry's row, or {@link Integer#MAX_VALUE} after the last entry. */
  public int getRow(int entry) {
    return (int) (memory.getAtIndex(JAVA_LONG_UNALIGNED, 2L * entry) >>> ROW_SHIFT);
  }

  public long getKnownTime(int entry) {
    return Math.max(
        commitStamp, memory.getAtIndex(JAVA_LONG_UNALIGNED, 2L * entry + 1) + knownTimeOffset);
  }

  /**
   * Returns the time from which this segment hides an entry's row: the minimum for a deletion, else
   * the known time of the next version, else the maximum.
   */
  public long getHiddenTime(int entry) {
    long word = memory.getAtIndex(JAVA_LONG_UNALIGNED, 2L * entry);
    if ((word & DELETED) != 0) {
      return Long.MIN_VALUE;
    }
    return (word & SUPERSEDED) != 0 ? getKnownTime(entry + 1) : Long.MAX_VALUE;
  }
}
