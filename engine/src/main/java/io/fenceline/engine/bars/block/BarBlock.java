package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.SectionFormat;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The versioned bars of one aggregate over a range of bars: each bar's first release, and the
 * revisions in order of their step. It is read in place from its encoding, which
 * docs/formats/bar-blocks.md specifies. Immutable and thread-safe.
 */
public final class BarBlock {
  static final SectionFormat FORMAT = new SectionFormat("FLBB", 2);
  static final int MAX_BAR_COUNT = 128;

  /** A revision's position is the bits of (step, bar, key index), from the most significant. */
  static final int BAR_SHIFT = 26;

  static final int STEP_SHIFT = 33;
  static final int MAX_KEY_COUNT = 1 << BAR_SHIFT;

  private final byte[] bytes;
  private final long firstBar;
  private final StringTable keys;
  private final StringTable strings;
  private final MemorySegment rowIndexes;
  private final List<MemorySegment> rows = new ArrayList<>();
  private final MemorySegment revisions;

  private BarBlock(byte[] bytes) {
    this.bytes = bytes;
    Iterator<MemorySegment> sections =
        FORMAT.splitSections(MemorySegment.ofArray(bytes)).iterator();
    firstBar = sections.next().get(JAVA_LONG_UNALIGNED, 0);
    keys = new StringTable(sections.next());
    strings = new StringTable(sections.next());
    revisions = sections.next();
    rowIndexes = sections.next();
    sections.forEachRemaining(rows::add);
  }

  /** Inverts {@link #toBytes}, without copying. */
  public static BarBlock fromBytes(byte[] bytes) {
    return new BarBlock(bytes);
  }

  /** Returns the block's own array, which the caller must not modify. */
  public byte[] toBytes() {
    return bytes;
  }

  public int getByteCount() {
    return bytes.length;
  }

  long getFirstBar() {
    return firstBar;
  }

  long getLastBar() {
    return firstBar + rowIndexes.byteSize() / Integer.BYTES - 1;
  }

  StringTable getKeys() {
    return keys;
  }

  /** Returns the strings that the values index, which is empty for numbers. */
  StringTable getStrings() {
    return strings;
  }

  /** Writes the non-null first release of each key {@code k} to {@code row[slots[k]]}. */
  void readBar(long bar, int[] slots, double[] row) {
    MemorySegment cells = rows.get(rowIndexes.getAtIndex(JAVA_INT_UNALIGNED, bar - firstBar));
    int wordCount = Math.ceilDiv(slots.length, Long.SIZE);
    int valueIndex = wordCount;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long word = cells.getAtIndex(JAVA_LONG_UNALIGNED, wordIndex);
      int firstKey = wordIndex * Long.SIZE;
      if (word == -1 && slots[firstKey + 63] == slots[firstKey] + 63) {
        MemorySegment.copy(cells, JAVA_DOUBLE_UNALIGNED, 8L * valueIndex, row, slots[firstKey], 64);
        valueIndex += 64;
        continue;
      }
      for (; word != 0; word &= word - 1) {
        row[slots[firstKey + Long.numberOfTrailingZeros(word)]] =
            cells.getAtIndex(JAVA_DOUBLE_UNALIGNED, valueIndex++);
      }
    }
  }

  /**
   * Reports the revisions at the steps [firstStep, lastStep] of the bars from {@code minBar} on, in
   * step order, with key indexes in place of slots.
   */
  void readRevisions(long firstStep, long lastStep, long minBar, RevisionSink sink) {
    int count = (int) (revisions.byteSize() / 16);
    int index = BinarySearch.findFirst(0, count, each -> getRevisionStep(each) >= firstStep);
    for (; index < count && getRevisionStep(index) <= lastStep; index++) {
      long position = revisions.getAtIndex(JAVA_LONG_UNALIGNED, 2L * index);
      long bar = firstBar + ((position >>> BAR_SHIFT) & (MAX_BAR_COUNT - 1));
      if (bar >= minBar) {
        double value = revisions.getAtIndex(JAVA_DOUBLE_UNALIGNED, 2L * index + 1);
        sink.accept(bar, (int) position & (MAX_KEY_COUNT - 1), value);
      }
    }
  }

  private long getRevisionStep(int index) {
    return firstBar + (revisions.getAtIndex(JAVA_LONG_UNALIGNED, 2L * index) >>> STEP_SHIFT);
  }
}
