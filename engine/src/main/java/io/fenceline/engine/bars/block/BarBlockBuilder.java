package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects cells in order of key and bar, and encodes them as a {@link BarBlock}. Not thread-safe.
 */
final class BarBlockBuilder implements CellSink {
  private final BarRange range;
  private final KeyPartitions partitions;
  private final boolean isCumulative;
  private final @Nullable StringDictionary sourceStrings;
  private final StringDictionary usedStrings = new StringDictionary();
  private final RowEncoder rows;
  private final ScanRevisions revisionCounter;

  /** By partition. */
  private final List<RevisionEncoder> revisions;

  /** In a cumulative block, the last cell that was added. */
  private int lastSlot = -1;

  private int lastBar;
  private double lastValue;

  /** Creates a builder. A value of a string aggregate is a code of {@code strings}. */
  BarBlockBuilder(
      Node.Aggregate aggregate,
      BarRange range,
      KeyPartitions partitions,
      StringDictionary strings,
      ScanRevisions revisionCounter) {
    this.revisionCounter = revisionCounter;
    this.range = range;
    this.partitions = partitions;
    revisions =
        Stream.generate(() -> new RevisionEncoder(0, BarBlock.MAX_BAR_COUNT))
            .limit(partitions.getCount())
            .toList();
    // An aggregate with a max_age keeps its value over bars without records.
    isCumulative = aggregate.maxAge() > 0;
    sourceStrings = aggregate.getResultType() == ValueType.STRING ? strings : null;
    rows = new RowEncoder(partitions, range.getBarCount(), !isCumulative);
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    if (isCumulative) {
      addCumulativeCells(slot, bar, bar + 1, value);
    } else {
      rows.addCell(slot, bar, encodeValue(value));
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
  public void addTableCells(
      int firstSlot, int[] slotOffsets, int[] bars, double[] values, int cellCount) {
    if (isCumulative || sourceStrings != null) {
      CellSink.super.addTableCells(firstSlot, slotOffsets, bars, values, cellCount);
    } else {
      rows.addCells(firstSlot, slotOffsets, bars, values, cellCount);
    }
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    if (!revisionCounter.tryAddRevision()) {
      return;
    }
    int index = partitions.partitionIndexes[slot];
    int keyIndex = partitions.positions[slot] - partitions.starts[index];
    revisions.get(index).addRevision(keyIndex, bar, step, encodeValue(value));
  }

  BarBlock build() {
    storeNullAfterLastCell();
    int[][] rowStarts = rows.computeRowStarts();
    StringTable strings = StringTable.encode(usedStrings.toArray());
    List<BlockContent> parts =
        IntStream.range(0, partitions.getCount())
            .mapToObj(index ->
                new BlockContent(
                    range.getFirstBar(),
                    isCumulative,
                    partitions.getKeys(index),
                    strings,
                    rowStarts[index],
                    revisions.get(index),
                    new long[0]))
            .toList();
    List<BlockContent.Encoding> encodings =
        parts.stream().map(BlockContent::startEncoding).toList();
    rows.writeRows(rowStarts, encodings.stream().map(BlockContent.Encoding::rows).toList());
    List<MemorySegment> contents =
        IntStream.range(0, parts.size())
            .mapToObj(index -> parts.get(index).packValues(encodings.get(index)))
            .toList();
    return BarBlock.fromMemory(
        contents.size() == 1
            ? contents.getFirst()
            : MemorySegment.ofArray(BarBlock.PARTITIONED_FORMAT.joinSections(contents)));
  }

  private void addCumulativeCells(int slot, int fromBar, int toBar, double value) {
    boolean followsLastCell = slot == lastSlot && fromBar == lastBar + 1;
    if (!followsLastCell) {
      storeNullAfterLastCell();
    }
    if (!followsLastCell || value != lastValue) {
      rows.addCell(slot, fromBar, encodeValue(value));
    }
    lastSlot = slot;
    lastBar = toBar - 1;
    lastValue = value;
  }

  private void storeNullAfterLastCell() {
    if (lastSlot >= 0 && lastBar + 1 < range.getBarCount()) {
      rows.addCell(lastSlot, lastBar + 1, Double.NaN);
    }
  }

  private double encodeValue(double value) {
    return sourceStrings == null || Double.isNaN(value)
        ? value
        : usedStrings.intern(sourceStrings.getString((int) value));
  }
}
