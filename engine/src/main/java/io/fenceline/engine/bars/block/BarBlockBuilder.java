package io.fenceline.engine.bars.block;

import static io.fenceline.engine.bars.block.BarBlock.BAR_BITS;
import static io.fenceline.engine.bars.block.BarBlock.MAX_BAR_COUNT;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects cells in order of key and bar, and encodes them as a {@link BarBlock}. */
final class BarBlockBuilder implements CellSink {
  private static final int DENSE_ROW = -1;

  private final long firstBar;
  private final BlockKeys keys;
  private final boolean isCumulative;
  private final @Nullable StringDictionary sourceStrings;
  private final StringDictionary usedStrings = new StringDictionary();
  private final int keyCount;
  private final int bitmapLength;
  private final CellLog cells = new CellLog();
  private final int[] cellCountByBar;

  /** A revision's step is the upper half of its position. */
  private final CellLog revisions = new CellLog();

  private int[] revisionCountByStep = {};

  /** In a cumulative block, the last cell that was added. */
  private int lastSlot = -1;

  private int lastBar;
  private double lastValue;

  /** Creates a builder. A value of a string aggregate is a code of {@code strings}. */
  BarBlockBuilder(
      Node.Aggregate aggregate, BarRange range, BlockKeys keys, StringDictionary strings) {
    this.keys = keys;
    firstBar = range.getFirstBar();
    // An aggregate with a max_age keeps its value over bars without records.
    isCumulative = aggregate.maxAge() > 0;
    sourceStrings = aggregate.getResultType() == ValueType.STRING ? strings : null;
    keyCount = keys.table().size();
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
    cellCountByBar = new int[range.getBarCount()];
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    if (isCumulative) {
      addCumulativeCells(slot, bar, bar + 1, value);
    } else {
      storeCell(slot, bar, value);
    }
  }

  @Override
  public void addCells(int slot, int fromBar, int toBar, double value) {
    if (isCumulative) {
      addCumulativeCells(slot, fromBar, toBar, value);
    } else {
      CellSink.super.addCells(slot, fromBar, toBar, value);
    }
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    revisions.add(
        ((long) step << Integer.SIZE) | ((long) slot << BAR_BITS) | bar, encodeValue(value));
    if (step >= revisionCountByStep.length) {
      revisionCountByStep = IntArrays.grow(revisionCountByStep, step + 1);
    }
    revisionCountByStep[step]++;
  }

  BarBlock build() {
    storeNullAfterLastCell();
    int[] rowStarts =
        computeStarts(Arrays.stream(cellCountByBar).map(this::chooseRowLength).toArray());
    int[] steps =
        IntStream.range(0, revisionCountByStep.length)
            .filter(step -> revisionCountByStep[step] > 0)
            .toArray();
    int[] stepStarts =
        computeStarts(Arrays.stream(steps).map(step -> revisionCountByStep[step]).toArray());
    long revisionCount = stepStarts[steps.length];
    List<MemorySegment> smallSections =
        List.of(
            MemorySegment.ofArray(new long[] {firstBar, isCumulative ? 1 : 0}),
            keys.table().memory(),
            MemorySegment.ofArray(keys.hash().toBytes()),
            StringTable.encode(usedStrings.toArray()).memory(),
            MemorySegment.ofArray(rowStarts),
            MemorySegment.ofArray(steps),
            MemorySegment.ofArray(stepStarts));
    byte[] bytes =
        BarBlock.FORMAT.joinSections(
            smallSections,
            (long) Long.BYTES * rowStarts[cellCountByBar.length],
            Integer.BYTES * revisionCount,
            Double.BYTES * revisionCount);
    List<BlockSection> largeSections =
        BarBlock.FORMAT.splitSections(MemorySegment.ofArray(bytes)).stream()
            .skip(smallSections.size())
            .map(section -> new BlockSection(bytes, section))
            .toList();
    writeRows(rowStarts, largeSections.get(0));
    int[] revisionIndexes = computeStarts(revisionCountByStep);
    for (long[] chunk : revisions.removeChunks()) {
      writeRevisions(chunk, revisionIndexes, largeSections.get(1), largeSections.get(2));
    }
    return BarBlock.fromBytes(bytes);
  }

  private void addCumulativeCells(int slot, int fromBar, int toBar, double value) {
    if (slot != lastSlot || fromBar != lastBar + 1) {
      storeNullAfterLastCell();
      storeCell(slot, fromBar, value);
    } else if (value != lastValue) {
      storeCell(slot, fromBar, value);
    }
    lastSlot = slot;
    lastBar = toBar - 1;
    lastValue = value;
  }

  private void storeNullAfterLastCell() {
    if (lastSlot >= 0 && lastBar + 1 < cellCountByBar.length) {
      storeCell(lastSlot, lastBar + 1, Double.NaN);
    }
  }

  private void storeCell(int slot, int bar, double value) {
    cells.add(((long) slot << BAR_BITS) | bar, encodeValue(value));
    cellCountByBar[bar]++;
  }

  private double encodeValue(double value) {
    return sourceStrings == null || Double.isNaN(value)
        ? value
        : usedStrings.intern(sourceStrings.getString((int) value));
  }

  /** Returns the start of each of consecutive ranges, and then their end. */
  private static int[] computeStarts(int[] lengths) {
    int[] starts = new int[lengths.length + 1];
    for (int index = 0; index < lengths.length; index++) {
      starts[index + 1] = Math.addExact(starts[index], lengths[index]);
    }
    return starts;
  }

  /**
   * Returns the key count for a dense row, which is read twice as fast as a sparse one and may be a
   * seventh longer.
   */
  private int chooseRowLength(int cellCount) {
    int sparseLength = cellCount == 0 ? 0 : bitmapLength + cellCount;
    return !isCumulative && sparseLength >= keyCount - keyCount / 8 ? keyCount : sparseLength;
  }

  private void writeRows(int[] rowStarts, BlockSection rows) {
    int[] valueIndexes = new int[cellCountByBar.length];
    for (int bar = 0; bar < valueIndexes.length; bar++) {
      boolean isDense = !isCumulative && rowStarts[bar + 1] - rowStarts[bar] == keyCount;
      valueIndexes[bar] = isDense ? DENSE_ROW : rowStarts[bar] + bitmapLength;
      if (isDense && cellCountByBar[bar] < keyCount) {
        rows.fillWithNulls(rowStarts[bar], rowStarts[bar + 1]);
      }
    }
    for (long[] chunk : cells.removeChunks()) {
      writeCells(chunk, rowStarts, valueIndexes, rows);
    }
  }

  private static void writeCells(
      long[] chunk, int[] rowStarts, int[] valueIndexes, BlockSection rows) {
    for (int index = 0; index < chunk.length; index += 2) {
      int bar = (int) chunk[index] & (MAX_BAR_COUNT - 1);
      int slot = (int) chunk[index] >>> BAR_BITS;
      if (valueIndexes[bar] == DENSE_ROW) {
        rows.setLong(rowStarts[bar] + slot, chunk[index + 1]);
      } else {
        int wordIndex = rowStarts[bar] + slot / Long.SIZE;
        rows.setLong(wordIndex, rows.getLong(wordIndex) | (1L << slot));
        rows.setLong(valueIndexes[bar]++, chunk[index + 1]);
      }
    }
  }

  private static void writeRevisions(
      long[] chunk, int[] revisionIndexes, BlockSection positions, BlockSection values) {
    for (int index = 0; index < chunk.length; index += 2) {
      int target = revisionIndexes[(int) (chunk[index] >>> Integer.SIZE)]++;
      positions.setInt(target, (int) chunk[index]);
      values.setLong(target, chunk[index + 1]);
    }
  }
}
