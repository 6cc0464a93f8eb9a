package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.engine.bars.TileSource.TileRevisionSink;
import io.fenceline.engine.bars.fold.StringCodes;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;

/**
 * Some keys of a {@link BarBlock}: each bar's first release, and the revisions in order of their
 * step. Immutable and thread-safe.
 */
final class BlockPartition {
  private final MemorySegment memory;
  private final long firstBar;
  private final long lastBar;
  private final boolean isCumulative;

  /** The oldest bar that can be revised. A column's block revises bars before its own. */
  private final long firstRevisedBar;

  /** A cell's position is {@code key index * 2^barBits + bar - firstRevisedBar}, unsigned. */
  private final int barBits;

  private final BlockSection keyUsage;
  private final BlockKeys keys;
  private final int keyCount;
  private final StringTable strings;
  private final BlockSection rowStarts;
  private final BlockSection steps;
  private final BlockSection stepStarts;
  private final RowSection rows;
  private final BlockSection revisedPositions;
  private final BlockSection revisedValues;

  BlockPartition(MemorySegment memory) {
    this.memory = memory;
    Iterator<MemorySegment> sections = BarBlock.FORMAT.splitSections(memory).iterator();
    var header = new BlockSection(sections.next());
    firstBar = header.getLong(0);
    isCumulative = header.getLong(1) == 1;
    firstRevisedBar = firstBar - header.getLong(2);
    barBits = (int) header.getLong(3);
    keys =
        new BlockKeys(
            new StringTable(sections.next()),
            ContentHash.fromBytes(sections.next().toArray(JAVA_BYTE)));
    keyCount = keys.table().size();
    strings = new StringTable(sections.next());
    keyUsage = new BlockSection(sections.next());
    rowStarts = new BlockSection(sections.next());
    steps = new BlockSection(sections.next());
    stepStarts = new BlockSection(sections.next());
    MemorySegment bitmaps = sections.next();
    rows = new RowSection(sections.next(), bitmaps, header.getLong(4), keyCount);
    revisedPositions = new BlockSection(sections.next());
    revisedValues = new BlockSection(sections.next());
    lastBar = firstBar + rowStarts.getIntCount() - 2;
  }

  MemorySegment getMemory() {
    return memory;
  }

  long getFirstBar() {
    return firstBar;
  }

  long getLastBar() {
    return lastBar;
  }

  long getFirstRevisedBar() {
    return firstRevisedBar;
  }

  /**
   * Returns at least the keys for which a column has a value, or one other than 0 if {@code
   * isTrue}, at the steps [firstStep, lastStep].
   */
  BitSet findKeys(long firstStep, long lastStep, boolean isTrue) {
    return KeyUsage.findKeys(
        keyUsage,
        keyCount,
        Math.max(firstStep, firstBar) - firstBar,
        Math.min(lastStep, lastBar) - firstBar,
        isTrue);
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

  /** Writes the stored cell of each key that has one, and a slot, to that slot of {@code row}. */
  void readCells(long bar, SlotMap map, StringCodes codes, double[] row) {
    if (getRowLength(bar) == 0) {
      return;
    }
    int start = rowStarts.getInt((int) (bar - firstBar));
    if (!isDense(bar)) {
      readSparseCells((int) (bar - firstBar), start, map, codes, row);
      return;
    }
    if (map.hasLongRuns()) {
      for (int run = 0; run + 1 < map.runStarts.length; run++) {
        int first = map.runStarts[run];
        rows.readValues(
            start + map.keys[first], row, map.slots[first], map.runStarts[run + 1] - first);
      }
    } else {
      rows.gatherValues(start, map.keys, row, map.slots);
    }
    for (int index = 0, count = strings.size() == 0 ? 0 : map.slots.length;
        index < count;
        index++) {
      row[map.slots[index]] = codes.translate(row[map.slots[index]]);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Copies the values of a bar that {@link #isDense} to {@code target} from {@code offset} on. */
  void copyDenseRow(long bar, double[] target, int offset) {
    rows.readValues(rowStarts.getInt((int) (bar - firstBar)), target, offset, keyCount);
  }

  /** Copies the values of the mapped keys of a bar that {@link #isDense}, in native memory. */
  void compressDenseRow(long bar, SlotMap map, int[] scratch, double[] values) {
    rows.compressValues(
        rowStarts.getInt((int) (bar - firstBar)), keyCount, map.keyWords, scratch, values);
  }

  /** Returns one of the steps that have revisions, or {@link Long#MAX_VALUE} after the last. */
  long getRevisionStep(int stepIndex) {
    return stepIndex < steps.getIntCount() ? firstBar + steps.getInt(stepIndex) : Long.MAX_VALUE;
  }

  /** Returns the index of the first step from {@code minStep} on that has revisions. */
  int findStepIndex(long minStep) {
    return BinarySearch.findFirst(
        0, steps.getIntCount(), index -> getRevisionStep(index) >= minStep);
  }

  /**
   * Reports the revisions at the steps with the indexes [fromIndex, toIndex) of the bars from
   * {@code minBar} on, in step order. It omits the keys without a slot.
   */
  void readRevisions(
      int fromIndex, int toIndex, long minBar, SlotMap map, StringCodes codes, RevisionSink sink) {
    int end = stepStarts.getInt(toIndex);
    for (int index = stepStarts.getInt(fromIndex); index < end; index++) {
      int position = revisedPositions.getInt(index);
      long bar = firstRevisedBar + (position & ((1 << barBits) - 1));
      int slot = map.slotsByKey[position >>> barBits];
      if (bar >= minBar && slot != SlotMap.NO_SLOT) {
        sink.accept(bar, slot, codes.translate(revisedValues.getDouble(index)));
      }
    }
  }

  /**
   * Copies the stored values of {@code bar} for the keys of the bitmap's words [firstWord,
   * firstWord + wordCount), and those words. Returns the number of values.
   */
  int copyWords(long bar, int firstWord, int wordCount, long[] words, double[] values) {
    int rowIndex = (int) (bar - firstBar);
    int start = rowStarts.getInt(rowIndex);
    int count = 0;
    if (isDense(bar)) {
      Arrays.fill(words, 0, wordCount, -1);
      start += firstWord * Long.SIZE;
      count = Math.min(wordCount * Long.SIZE, keyCount - firstWord * Long.SIZE);
    } else if (getRowLength(bar) == 0) {
      Arrays.fill(words, 0, wordCount, 0);
    } else {
      int skippedCount = 0;
      for (int index = 0; index < firstWord; index++) {
        skippedCount += Long.bitCount(rows.getBitmapWord(rowIndex, start, index));
      }
      for (int index = 0; index < wordCount; index++) {
        words[index] = rows.getBitmapWord(rowIndex, start, firstWord + index);
        count += Long.bitCount(words[index]);
      }
      start += Math.ceilDiv(keyCount, Long.SIZE) + skippedCount;
    }
    rows.readValues(start, values, 0, count);
    return count;
  }

  /**
   * Reports the revisions of {@code selected} through {@code lastStep}, in step order. {@code
   * buffer} is scratch memory.
   */
  void readRevisions(long lastStep, SelectedKeys selected, int[] buffer, TileRevisionSink sink) {
    int end = stepStarts.getInt(findStepIndex(lastStep + 1));
    for (int start = 0, stepIndex = 0;
        start < end && selected.wordCount > 0;
        start += buffer.length) {
      // Most revisions are of other keys, so a loop without a branch filters them first.
      revisedPositions.readInts(start, buffer, Math.min(buffer.length, end - start));
      int count = selected.filterCells(buffer, Math.min(buffer.length, end - start), barBits);
      for (int each = 0; each < count; each++) {
        int index = start + buffer[each];
        while (stepStarts.getInt(stepIndex + 1) <= index) {
          stepIndex++;
        }
        int cell = revisedPositions.getInt(index);
        sink.accept(
            getRevisionStep(stepIndex),
            firstRevisedBar + (cell & ((1 << barBits) - 1)),
            selected.findPosition(cell >>> barBits),
            revisedValues.getDouble(index));
      }
    }
  }

  /** Returns the words of a row, which are about as many as its cells. */
  int getRowLength(long bar) {
    int index = (int) (bar - firstBar);
    return rowStarts.getInt(index + 1) - rowStarts.getInt(index);
  }

  private void readSparseCells(
      int rowIndex, int start, SlotMap map, StringCodes codes, double[] row) {
    int valueIndex = start + map.keyWords.length;
    for (int wordIndex = 0; wordIndex < map.keyWords.length; wordIndex++) {
      long stored = rows.getBitmapWord(rowIndex, start, wordIndex);
      for (long word = stored & map.keyWords[wordIndex]; word != 0; word &= word - 1) {
        int key = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        int rank = Long.bitCount(stored & (Long.lowestOneBit(word) - 1));
        row[map.slotsByKey[key]] = codes.translate(rows.getValue(valueIndex + rank));
      }
      valueIndex += Long.bitCount(stored);
    }
  }
}
