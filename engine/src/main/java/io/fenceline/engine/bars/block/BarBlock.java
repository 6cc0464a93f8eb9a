package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.SectionFormat;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.engine.bars.fold.StringCodes;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;

/**
 * The versioned bars of one aggregate over a range of bars: each bar's first release, and the
 * revisions in order of their step. It is read in place from its encoding, which
 * docs/formats/bar-blocks.md specifies. Immutable and thread-safe.
 */
public final class BarBlock {
  static final SectionFormat FORMAT = new SectionFormat("FLBB", 3);

  /** A cell's position is {@code key index * 2^BAR_BITS + bar}, as an unsigned int. */
  static final int BAR_BITS = 7;

  static final int MAX_BAR_COUNT = 1 << BAR_BITS;
  static final int MAX_KEY_COUNT = 1 << (Integer.SIZE - BAR_BITS);

  private final byte[] bytes;
  private final long firstBar;
  private final long lastBar;
  private final boolean isCumulative;
  private final BlockKeys keys;
  private final int keyCount;
  private final StringTable strings;
  private final BlockSection rowStarts;
  private final BlockSection steps;
  private final BlockSection stepStarts;
  private final BlockSection rows;
  private final BlockSection revisedPositions;
  private final BlockSection revisedValues;

  private BarBlock(byte[] bytes) {
    this.bytes = bytes;
    Iterator<MemorySegment> sections =
        FORMAT.splitSections(MemorySegment.ofArray(bytes)).iterator();
    var header = new BlockSection(bytes, sections.next());
    firstBar = header.getLong(0);
    isCumulative = header.getLong(1) == 1;
    keys =
        new BlockKeys(
            new StringTable(sections.next()),
            ContentHash.fromBytes(sections.next().toArray(JAVA_BYTE)));
    keyCount = keys.table().size();
    strings = new StringTable(sections.next());
    rowStarts = new BlockSection(bytes, sections.next());
    steps = new BlockSection(bytes, sections.next());
    stepStarts = new BlockSection(bytes, sections.next());
    rows = new BlockSection(bytes, sections.next());
    revisedPositions = new BlockSection(bytes, sections.next());
    revisedValues = new BlockSection(bytes, sections.next());
    lastBar = firstBar + rowStarts.getIntCount() - 2;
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
    return lastBar;
  }

  /** Tells whether a bar after the first stores only the cells that differ from the bar before. */
  boolean isCumulative() {
    return isCumulative;
  }

  BlockKeys getKeys() {
    return keys;
  }

  /** Returns the strings that the values index, which is empty for numbers. */
  StringTable getStrings() {
    return strings;
  }

  /** Tells whether {@code bar} stores one value for each of the block's keys, and no bitmap. */
  boolean isDense(long bar) {
    return !isCumulative && getRowLength(bar) == keyCount;
  }

  /** Writes the stored cell of each key {@code k}, if it has one, to {@code row[slots[k]]}. */
  void readCells(long bar, int[] slots, StringCodes codes, double[] row) {
    if (getRowLength(bar) == 0) {
      return;
    }
    int start = rowStarts.getInt((int) (bar - firstBar));
    if (!isDense(bar)) {
      readSparseCells(start, slots, codes, row);
    } else if (slots[keyCount - 1] - slots[0] == keyCount - 1 && strings.size() == 0) {
      rows.readDoubles(start, row, slots[0], keyCount);
    } else {
      for (int key = 0; key < keyCount; key++) {
        row[slots[key]] = codes.translate(rows.getDouble(start + key));
      }
    }
  }

  /**
   * Reports the revisions at the steps [firstStep, lastStep] of the bars from {@code minBar} on, in
   * step order. Key {@code k} is reported as {@code slots[k]}.
   */
  void readRevisions(
      long firstStep,
      long lastStep,
      long minBar,
      int[] slots,
      StringCodes codes,
      RevisionSink sink) {
    int end = findFirstRevision(lastStep + 1);
    for (int index = findFirstRevision(firstStep); index < end; index++) {
      int position = revisedPositions.getInt(index);
      long bar = firstBar + (position & (MAX_BAR_COUNT - 1));
      if (bar >= minBar) {
        sink.accept(
            bar, slots[position >>> BAR_BITS], codes.translate(revisedValues.getDouble(index)));
      }
    }
  }

  private int getRowLength(long bar) {
    int index = (int) (bar - firstBar);
    return rowStarts.getInt(index + 1) - rowStarts.getInt(index);
  }

  private void readSparseCells(int start, int[] slots, StringCodes codes, double[] row) {
    int wordCount = Math.ceilDiv(keyCount, Long.SIZE);
    int valueIndex = start + wordCount;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      for (long word = rows.getLong(start + wordIndex); word != 0; word &= word - 1) {
        int key = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        row[slots[key]] = codes.translate(rows.getDouble(valueIndex++));
      }
    }
  }

  private int findFirstRevision(long minStep) {
    return stepStarts.getInt(
        BinarySearch.findFirst(
            0, steps.getIntCount(), index -> firstBar + steps.getInt(index) >= minStep));
  }
}
