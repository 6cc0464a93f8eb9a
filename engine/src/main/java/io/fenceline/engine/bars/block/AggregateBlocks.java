package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads one aggregate's blocks into rows of a source's slots. Not thread-safe. */
final class AggregateBlocks {
  private record MappedBlock(BarBlock block, int[] slots, StringCodes codes) {
    void readCells(long bar, double[] row) {
      block.readCells(bar, slots, codes, row);
    }
  }

  private final int keyCount;
  private final List<MappedBlock> blocks = new ArrayList<>();

  /** For cumulative blocks, the last bar that was read, from which the next one follows. */
  private double[] currentRow = {};

  private long currentBar = Long.MIN_VALUE;

  AggregateBlocks(int keyCount) {
    this.keyCount = keyCount;
  }

  /** Adds a block whose bars follow those of the others. Its key {@code k} has {@code slots[k]}. */
  void addBlock(BarBlock block, int[] slots, StringDictionary strings) {
    blocks.add(new MappedBlock(block, slots, new StringCodes(block.getStrings(), strings::intern)));
    if (block.isCumulative() && currentRow.length < keyCount) {
      currentRow = new double[keyCount];
    }
  }

  /** Overwrites {@code row} with the first release of {@code bar}. */
  void readBar(long bar, double[] row) {
    List<MappedBlock> found = findBlocks(bar, bar);
    if (found.isEmpty()) {
      Arrays.fill(row, 0, keyCount, Double.NaN);
      return;
    }
    MappedBlock mapped = found.getFirst();
    if (mapped.block.isCumulative()) {
      moveCurrentRow(mapped, bar);
      System.arraycopy(currentRow, 0, row, 0, keyCount);
      return;
    }
    if (!mapped.block.isDense(bar) || mapped.slots.length < keyCount) {
      Arrays.fill(row, 0, keyCount, Double.NaN);
    }
    mapped.readCells(bar, row);
  }

  /**
   * Reports the revisions at the steps [firstStep, lastStep] of the bars from {@code minBar} to at
   * least {@code maxBar}. Those of one cell are in step order.
   */
  void readRevisions(long firstStep, long lastStep, long minBar, long maxBar, RevisionSink sink) {
    for (MappedBlock mapped : findBlocks(minBar, maxBar)) {
      mapped.block.readRevisions(firstStep, lastStep, minBar, mapped.slots, mapped.codes, sink);
    }
  }

  private void moveCurrentRow(MappedBlock mapped, long bar) {
    if (currentBar < mapped.block.getFirstBar() || currentBar > bar) {
      Arrays.fill(currentRow, Double.NaN);
      currentBar = mapped.block.getFirstBar() - 1;
    }
    while (currentBar < bar) {
      mapped.readCells(++currentBar, currentRow);
    }
  }

  private List<MappedBlock> findBlocks(long firstBar, long lastBar) {
    int from =
        BinarySearch.findFirst(
            0, blocks.size(), each -> blocks.get(each).block.getLastBar() >= firstBar);
    int to =
        BinarySearch.findFirst(
            from, blocks.size(), each -> blocks.get(each).block.getFirstBar() > lastBar);
    return blocks.subList(from, to);
  }
}
