package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** An immutable set of rows, read in place: 64-bit words without the trailing zero words. */
public record Bitmap(MemorySegment memory) {

  static Bitmap encode(BitSet rows) {
    return new Bitmap(MemorySegment.ofArray(rows.toLongArray()));
  }

  /** Returns the first row of the set in [fromRow, toRow), or {@code toRow}. */
  public int findNext(int fromRow, int toRow) {
    int wordCount = (int) Math.min(memory.byteSize() >>> 3, (toRow + 63) >>> 6);
    long mask = -1L << fromRow;
    for (int index = fromRow >>> 6; index < wordCount; index++) {
      long word = memory.getAtIndex(JAVA_LONG_UNALIGNED, index) & mask;
      if (word != 0) {
        return Math.min(toRow, (index << 6) + Long.numberOfTrailingZeros(word));
      }
      mask = -1L;
    }
    return toRow;
  }

  public boolean contains(int row) {
    int index = row >>> 6;
    return index < memory.byteSize() >>> 3
        && ((memory.getAtIndex(JAVA_LONG_UNALIGNED, index) >>> row) & 1) != 0;
  }

  boolean[] toArray(int fromRow, int toRow) {
    boolean[] flags = new boolean[toRow - fromRow];
    for (int row = findNext(fromRow, toRow); row < toRow; row = findNext(row + 1, toRow)) {
      flags[row - fromRow] = true;
    }
    return flags;
  }

  boolean[] gather(int[] rows) {
    boolean[] flags = new boolean[rows.length];
    for (int index = 0; index < rows.length; index++) {
      flags[index] = contains(rows[index]);
    }
    return flags;
  }
}
