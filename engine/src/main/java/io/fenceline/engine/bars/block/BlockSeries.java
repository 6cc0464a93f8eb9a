package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.engine.bars.fold.StringCodes;
import io.fenceline.flow.kernel.Rows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads consecutive blocks of one aggregate, or of one bucket of a column. Not thread-safe. */
final class BlockSeries {
  private static final class MappedPartition {
    private final BlockPartition block;
    private final SlotMap map;
    private final StringCodes codes;

    private int nextStepIndex;
    private long nextRevisionStep;

    MappedPartition(BlockPartition block, SlotMap map, StringCodes codes) {
      this.block = block;
      this.map = map;
      this.codes = codes;
    }

    void readCells(long bar, double[] row) {
      block.readCells(bar, map, codes, row);
    }

    void moveToStep(long step) {
      nextStepIndex = block.findStepIndex(step);
      nextRevisionStep = block.getRevisionStep(nextStepIndex);
    }

    /** Reports the unread revisions up to {@code lastStep}. */
    void readRevisions(long lastStep, long minBar, RevisionSink sink) {
      if (nextRevisionStep <= lastStep) {
        int fromIndex = nextStepIndex;
        while (nextRevisionStep <= lastStep) {
          nextRevisionStep = block.getRevisionStep(++nextStepIndex);
        }
        block.readRevisions(fromIndex, nextStepIndex, minBar, map, codes, sink);
      }
    }
  }

  /** The partitions of a block that the source reads. */
  private static final class MappedBlock {
    /** One of the partitions, which all have the same bars. */
    private final BlockPartition block;

    private final MappedPartition[] partitions;
    private final int mappedKeyCount;

    /** Whether a {@link RowCompressor} reads its dense rows. */
    private final boolean isCompressed;

    private long @Nullable [] slotWords;

    // Most reads continue the last one, and find no revision in most blocks.
    private long unreadStep = Long.MIN_VALUE;
    private long nextRevisionStep;

    MappedBlock(MappedPartition[] partitions) {
      this.partitions = partitions;
      block = partitions[0].block;
      mappedKeyCount = Stream.of(partitions).mapToInt(each -> each.map.slots.length).sum();
      isCompressed = partitions.length == 1 && RowCompressor.isApplicable(block, partitions[0].map);
    }

    /** Tells whether {@code bar} has many cells that have slots, and is not one dense row. */
    boolean benefitsFromJoin(long bar) {
      int keyCount = partitions.length * block.getKeyCount();
      return (partitions.length > 1 ? 2 * mappedKeyCount > keyCount : !block.isDense(bar))
          && partitions[0].codes.isEmpty()
          && 4L * partitions.length * block.getRowLength(bar)
              > Math.max(mappedKeyCount, keyCount / 2)
          && 8L * mappedKeyCount > keyCount;
    }

    boolean isDense(long bar) {
      for (MappedPartition partition : partitions) {
        if (!partition.block.isDense(bar)) {
          return false;
        }
      }
      return true;
    }

    void readCells(long bar, double[] row) {
      for (MappedPartition partition : partitions) {
        partition.readCells(bar, row);
      }
    }

    void compressBar(long bar, RowCompressor compressor, double[] row) {
      if (slotWords == null) {
        slotWords = compressor.computeSlotWords(partitions[0].map);
      }
      compressor.readBar(block, bar, partitions[0].map, slotWords, row);
    }

    void readRevisions(long firstStep, long lastStep, long minBar, RevisionSink sink) {
      boolean isContinued = firstStep == unreadStep;
      unreadStep = Math.max(firstStep, lastStep + 1);
      if (isContinued && nextRevisionStep > lastStep) {
        return;
      }
      nextRevisionStep = Long.MAX_VALUE;
      for (MappedPartition partition : partitions) {
        if (!isContinued) {
          partition.moveToStep(firstStep);
        }
        partition.readRevisions(lastStep, minBar, sink);
        nextRevisionStep = Math.min(nextRevisionStep, partition.nextRevisionStep);
      }
    }
  }

  private final int slotCount;
  private final RowCompressor compressor;
  private final List<MappedBlock> blocks = new ArrayList<>();

  /** For cumulative blocks, the last bar that was read, from which the next one follows. */
  private double[] currentRow = {};

  private long currentBar = Long.MIN_VALUE;

  /** The last result of {@link #findFirstIndex}. */
  private int lastIndex;

  private @Nullable PartitionJoiner joiner;
  private @Nullable MappedBlock joinedBlock;

  BlockSeries(int slotCount, RowCompressor compressor) {
    this.compressor = compressor;
    this.slotCount = slotCount;
  }

  /** Adds the partitions of a block whose bars follow those of the others. */
  void addBlock(
      List<BlockPartition> partitions,
      Function<BlockPartition, SlotMap> slotMaps,
      StringDictionary strings) {
    blocks.add(
        new MappedBlock(
            partitions.stream()
                .map(each ->
                    new MappedPartition(
                        each,
                        slotMaps.apply(each),
                        new StringCodes(
                            each.getStrings(), string -> internString(strings, string))))
                .toArray(MappedPartition[]::new)));
    if (partitions.getFirst().isCumulative() && currentRow.length < slotCount) {
      currentRow = new double[slotCount];
    }
  }

  private static int internString(StringDictionary strings, String string) {
    synchronized (strings) {
      return strings.intern(string);
    }
  }

  /** Returns, for each block, its partition that can have the keys of one bucket of 16. */
  List<TileReader.Partition> listPartitions(int bucketIndex) {
    List<TileReader.Partition> list = new ArrayList<>();
    for (MappedBlock mapped : blocks) {
      MappedPartition each =
          mapped.partitions[bucketIndex * mapped.partitions.length / BarBlock.PARTITION_COUNT];
      list.add(new TileReader.Partition(each.block, each.map, each.codes));
    }
    return list;
  }

  void addStoredSlots(BitSet slots) {
    blocks.stream()
        .flatMap(mapped -> Stream.of(mapped.partitions))
        .map(partition -> partition.map)
        .distinct()
        .forEach(map -> Arrays.stream(map.slots).forEach(slots::set));
  }

  /** Counts the strings of consecutive blocks once if they are equal, as for an unchanged model. */
  long estimateStringBytes() {
    long byteCount = 0;
    MemorySegment previous = MemorySegment.NULL;
    for (MappedBlock mapped : blocks) {
      MemorySegment strings = mapped.block.getStrings().memory();
      byteCount += strings.mismatch(previous) < 0 ? 0 : strings.byteSize();
      previous = strings;
    }
    return byteCount;
  }

  /** Overwrites {@code row} with the first release of {@code bar}. */
  void readBar(long bar, double[] row) {
    MappedBlock mapped = findBlock(bar);
    if (mapped != null && mapped.block.isCumulative()) {
      moveCurrentRow(mapped, bar);
      System.arraycopy(currentRow, 0, row, 0, slotCount);
      return;
    }
    if (mapped != null && mapped.isCompressed && mapped.isDense(bar)) {
      mapped.compressBar(bar, compressor, row);
      return;
    }
    if (mapped != null && mapped.benefitsFromJoin(bar)) {
      joinPartitions(mapped).readBar(bar, row);
      return;
    }
    if (mapped == null || mapped.mappedKeyCount < slotCount || !mapped.isDense(bar)) {
      Rows.fillValues(row, 0, slotCount, Double.NaN);
    }
    addCells(bar, row);
  }

  /** Writes only the cells that a block stores for {@code bar}. It must not be cumulative. */
  void addCells(long bar, double[] row) {
    MappedBlock mapped = findBlock(bar);
    if (mapped != null) {
      mapped.readCells(bar, row);
    }
  }

  /**
   * Reports the revisions at the steps [firstStep, lastStep] of the bars from {@code minBar} to at
   * least {@code maxBar}. Those of one cell are in step order.
   */
  void readRevisions(long firstStep, long lastStep, long minBar, long maxBar, RevisionSink sink) {
    for (int index = findFirstIndex(minBar);
        index < blocks.size() && blocks.get(index).block.getFirstRevisedBar() <= maxBar;
        index++) {
      blocks.get(index).readRevisions(firstStep, lastStep, minBar, sink);
    }
  }

  private PartitionJoiner joinPartitions(MappedBlock mapped) {
    if (joiner == null) {
      joiner = new PartitionJoiner(slotCount);
    }
    if (!mapped.equals(joinedBlock)) {
      joinedBlock = mapped;
      joiner.setBlock(
          Stream.of(mapped.partitions).map(each -> each.block).toList(),
          Stream.of(mapped.partitions).map(each -> each.map).toList());
    }
    return joiner;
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

  private @Nullable MappedBlock findBlock(long bar) {
    int index = findFirstIndex(bar);
    return index < blocks.size() && blocks.get(index).block.getFirstBar() <= bar
        ? blocks.get(index)
        : null;
  }

  /** Returns the index of the first block that ends at or after {@code bar}. */
  private int findFirstIndex(long bar) {
    // A lookback reads its bars in order, so most are in the block of the previous one.
    BlockPartition last = lastIndex < blocks.size() ? blocks.get(lastIndex).block : null;
    if (last == null || bar < last.getFirstBar() || bar > last.getLastBar()) {
      lastIndex =
          BinarySearch.findFirst(
              0, blocks.size(), each -> blocks.get(each).block.getLastBar() >= bar);
    }
    return lastIndex;
  }
}
