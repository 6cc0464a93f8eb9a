package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Serves blocks to stage 2, for the keys on which the plan's outputs depend. A bar that no block
 * covers is null. Not thread-safe.
 */
public final class BlockBarSource implements TileSource {
  private final Schedule schedule;
  private final Plan plan;
  private final FragmentBlocks blocks;
  private final KeyBucket bucket;
  private final SourceKeys keys;
  private final RowCompressor compressor;
  private final StringDictionary strings = new StringDictionary();

  /** For each aggregate and then each column, a series for each bucket. */
  private final List<List<BlockSeries>> seriesByIndex = new ArrayList<>();

  /** The indexes of the columns whose rows are numbered by window. */
  private final BitSet windowColumns = new BitSet();

  /** Creates a source for a plan without columns. */
  public BlockBarSource(Plan plan, List<BarBlockGroup> groups, List<List<BarBlock>> blocks) {
    this(plan, new FragmentBlocks(groups, blocks, List.of()), KeyBucket.ALL);
  }

  /** Creates a source of the keys in {@code bucket}. */
  public BlockBarSource(Plan plan, FragmentBlocks blocks, KeyBucket bucket) {
    schedule = plan.getSchedule();
    this.plan = plan;
    this.blocks = blocks;
    this.bucket = bucket;
    keys = new SourceKeys(plan, blocks, bucket);
    compressor = new RowCompressor(keys.getKeyCount());
    Map<ContentHash, BlockSeries> aggregateSeries = new HashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      seriesByIndex.add(
          List.of(
              aggregateSeries.computeIfAbsent(
                  aggregate.contentId(), _ -> new BlockSeries(keys.getKeyCount(), compressor))));
    }
    for (int groupIndex = 0; groupIndex < blocks.groups().size(); groupIndex++) {
      Iterator<BarBlock> groupBlocks = blocks.barBlocks().get(groupIndex).iterator();
      for (Node.Aggregate aggregate : blocks.groups().get(groupIndex).aggregates()) {
        BarBlock block = groupBlocks.next();
        requireNonNull(aggregateSeries.get(aggregate.contentId()))
            .addBlock(block.selectPartitions(bucket), keys::getSlotMap, strings);
      }
    }
    Iterator<FragmentBlocks.ColumnBlocks> columns = blocks.columns().iterator();
    for (int id : plan.listColumnIds()) {
      windowColumns.set(seriesByIndex.size(), plan.getHistory(id) == 0);
      seriesByIndex.add(
          columns.next().buckets().stream()
              .map(bucketBlocks -> createColumnSeries(bucketBlocks, id))
              .toList());
    }
  }

  private BlockSeries createColumnSeries(List<BarBlock> blocks, int nodeId) {
    boolean isGlobal = plan.getTyping(nodeId).global();
    var series = new BlockSeries(isGlobal ? 1 : keys.getKeyCount(), compressor);
    blocks.forEach(block ->
        series.addBlock(
            block.selectPartitions(KeyBucket.ALL),
            isGlobal
                ? each -> SlotMap.mapGlobalColumn(each.getKeys().table(), plan.getNodeHash(nodeId))
                : keys::getSlotMap,
            strings));
    return series;
  }

  /** Plans and computes the blocks of the windows [firstWindow, lastWindow], without a cache. */
  public static BlockBarSource compute(
      Plan plan,
      Map<String, List<SegmentRef>> manifests,
      SegmentLoader loader,
      long firstWindow,
      long lastWindow) {
    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(plan, manifests, firstWindow, lastWindow);
    List<List<BarBlock>> blocks =
        groups.stream().map(group -> BarBlockComputer.computeBlocks(group, loader)).toList();
    return new BlockBarSource(plan, groups, blocks);
  }

  /**
   * Returns an independent source of the windows [firstWindow, lastWindow], which this one must
   * have, with only the keys that they need. Any thread may call it.
   */
  public BlockBarSource selectWindows(long firstWindow, long lastWindow) {
    return new BlockBarSource(plan, blocks.selectWindows(plan, firstWindow, lastWindow), bucket);
  }

  @Override
  public List<int[]> listKeyPartitions() {
    boolean isPartitioned =
        blocks.barBlocks().stream().flatMap(List::stream).anyMatch(BarBlock::isPartitioned);
    return keys.groupSlots(isPartitioned ? BarBlock.PARTITION_COUNT : 1);
  }

  @Override
  public int getKeyCount() {
    return keys.getKeyCount();
  }

  @Override
  public String getKey(int slot) {
    return keys.getKey(slot);
  }

  @Override
  public boolean hasAllKeys() {
    return keys.hasAllKeys();
  }

  @Override
  public StringDictionary getStrings() {
    return strings;
  }

  @Override
  public long estimateStringBytes() {
    return seriesByIndex.stream()
        .flatMap(List::stream)
        .distinct()
        .mapToLong(BlockSeries::estimateStringBytes)
        .sum();
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    long rowIndex = windowColumns.get(aggregateIndex) ? findWindow(bar) : bar;
    List<BlockSeries> buckets = seriesByIndex.get(aggregateIndex);
    buckets.getFirst().readBar(rowIndex, row);
    for (int index = 1; index < buckets.size(); index++) {
      buckets.get(index).addCells(rowIndex, row);
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    readRevisions(aggregateIndex, step, step, minBar, sink);
  }

  @Override
  public void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    for (BlockSeries series : seriesByIndex.get(aggregateIndex)) {
      series.readRevisions(firstStep, lastStep, minBar, lastStep - 1, sink);
    }
  }

  @Override
  public BitSet findStoredSlots(int aggregateIndex) {
    var slots = new BitSet();
    seriesByIndex.get(aggregateIndex).forEach(series -> series.addStoredSlots(slots));
    return slots;
  }

  @Override
  public void readTiles(
      int aggregateIndex,
      long[] bars,
      long lastStep,
      int[] slots,
      double[][] tiles,
      TileRevisionSink sink) {
    int bucketIndex =
        keys.getKeyCount() == 0 ? 0 : keys.findBucket(slots[0], BarBlock.PARTITION_COUNT);
    List<List<TileReader.Partition>> series =
        seriesByIndex.get(aggregateIndex).stream()
            .map(each -> each.listPartitions(bucketIndex))
            .toList();
    if (windowColumns.get(aggregateIndex)) {
      new TileReader(slots, Arrays.stream(bars).map(this::findWindow).toArray(), tiles)
          .readBars(series);
    } else {
      var reader = new TileReader(slots, bars, tiles);
      reader.readBars(series);
      reader.readRevisions(series, lastStep, sink);
    }
  }

  private long findWindow(long bar) {
    return schedule.findWindowAtOrBefore(schedule.getBarEnd(bar));
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, firstBar + index, rows[index]);
    }
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, rows);
    for (BlockSeries series : seriesByIndex.get(aggregateIndex)) {
      series.readRevisions(firstBar, step, firstBar, firstBar + rows.length - 1, sink);
    }
  }
}
