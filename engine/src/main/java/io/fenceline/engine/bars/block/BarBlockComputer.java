package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.fold.KeyAggregator;
import io.fenceline.flow.kernel.StringCoder;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Input;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Computes blocks from segments. It is a pure function, and uses only the calling thread. */
public final class BarBlockComputer {
  private BarBlockComputer() {}

  /** Scans the group's segments once, and returns one block for each aggregate, in their order. */
  public static List<BarBlock> computeBlocks(BarBlockGroup group, SegmentLoader loader) {
    return computeBlocks(group, loader, _ -> {});
  }

  /** Also passes an estimate of the blocks' size to {@code reserver}, before it allocates them. */
  public static List<BarBlock> computeBlocks(
      BarBlockGroup group, SegmentLoader loader, ScanReserver reserver) {
    return computeBlocks(group, loader, Map.of(), reserver);
  }

  /** As {@link #computeBlocks}, but it partitions the blocks of any number of keys and any bar. */
  public static List<BarBlock> computePartitionedBlocks(BarBlockGroup group, SegmentLoader loader) {
    return computeBlocks(group, loader, Map.of(), _ -> {}, _ -> true);
  }

  /** {@code cutoffs} has the datasets whose segments lack some rows before the first bar. */
  static List<BarBlock> computeBlocks(
      BarBlockGroup group,
      SegmentLoader loader,
      Map<String, KeyCutoffs> cutoffs,
      ScanReserver reserver) {
    return computeBlocks(group, loader, cutoffs, reserver, group::isPartitioned);
  }

  private static List<BarBlock> computeBlocks(
      BarBlockGroup group,
      SegmentLoader loader,
      Map<String, KeyCutoffs> cutoffs,
      ScanReserver reserver,
      IntPredicate partitionsKeyCount) {
    BarRange range = group.createRange();

    Map<String, List<Segment>> segments = loadSegments(group, range, loader);
    KeyUnion union =
        new KeyFilter(group.aggregates().getFirst().input(), group.extent().bucket())
            .computeUnion(
                segments.values().stream().flatMap(List::stream).map(Segment::getKeys).toList());
    long byteCount =
        BarBlockPlanner.estimateByteCount(group, union.keys())
            + LongStrings.estimateScanByteCount(group, loader);
    boolean isPartitioned = partitionsKeyCount.test(union.keys().size());
    reserver.reserveBytes(byteCount);
    var revisions = new ScanRevisions(reserver, BarBlockPlanner.estimateRevisionCount(group));
    List<BarBlock> blocks = foldBlocks(group, segments, union, cutoffs, isPartitioned, revisions);
    if (revisions.isComplete()) {
      return blocks;
    }
    // A scan must not wait for memory while it holds some, so it has only counted the rest.
    reserver.reserveWithPeak(
        byteCount + revisions.getCount() * ScanRevisions.REVISION_BYTE_COUNT,
        byteCount + revisions.getCount() * ScanRevisions.PEAK_REVISION_BYTE_COUNT);
    return foldBlocks(
        group,
        segments,
        union,
        cutoffs,
        isPartitioned,
        new ScanRevisions(reserver, revisions.getCount()));
  }

  /** Returns no blocks if {@code revisions} is incomplete afterwards. */
  private static List<BarBlock> foldBlocks(
      BarBlockGroup group,
      Map<String, List<Segment>> segments,
      KeyUnion union,
      Map<String, KeyCutoffs> cutoffs,
      boolean isPartitioned,
      ScanRevisions revisions) {
    BarRange range = group.createRange();
    var indexedRange = new IndexedRange(range);
    Map<String, List<SegmentCursor>> cursors =
        createCursors(segments, union.slots().iterator(), indexedRange);
    var strings = new StringDictionary();
    Map<Integer, KeyPartitions> partitionsByCount = new HashMap<>();
    List<BarBlockBuilder> builders =
        group.aggregates().stream()
            .map(aggregate -> {
              // Each partition would repeat the strings.
              int count =
                  isPartitioned && aggregate.getResultType() != ValueType.STRING
                      ? BarBlock.PARTITION_COUNT
                      : 1;
              KeyPartitions partitions =
                  partitionsByCount.computeIfAbsent(
                      count, _ -> new KeyPartitions(union.keys(), count));
              return new BarBlockBuilder(aggregate, range, partitions, strings, revisions);
            })
            .toList();
    var aggregator =
        new KeyAggregator(
            group.aggregates(),
            builders,
            group.schedule(),
            StringCoder.of(strings),
            input ->
                new SegmentReader(
                    requireNonNull(cursors.get(input.name())),
                    indexedRange,
                    findIncludedSlots(input, union.keys()),
                    strings,
                    union.keys(),
                    cutoffs.get(input.name())));
    aggregator.foldKeys(
        findIncludedSlots(group.aggregates().getFirst().input(), union.keys()), range);
    return revisions.isComplete()
        ? builders.stream().map(BarBlockBuilder::build).toList()
        : List.of();
  }

  private static Map<String, List<Segment>> loadSegments(
      BarBlockGroup group, BarRange range, SegmentLoader loader) {
    Map<String, List<Segment>> segments = new LinkedHashMap<>();
    for (Map.Entry<Input, Long> reach :
        new InputUsage(group.aggregates()).getReaches().entrySet()) {
      String name = reach.getKey().name();
      List<Segment> loaded =
          requireNonNull(group.extent().segments().get(name)).stream().map(loader::load).toList();
      segments.put(
          name,
          SmallSegments.combine(
              loaded, reach.getKey(), range.getStartTime(reach.getValue()), range.getEndTime()));
    }
    return segments;
  }

  private static Map<String, List<SegmentCursor>> createCursors(
      Map<String, List<Segment>> segments, Iterator<int[]> slots, IndexedRange range) {
    Map<String, List<SegmentCursor>> cursors = new HashMap<>();
    segments.forEach((name, list) ->
        cursors.put(
            name,
            list.stream().map(each -> new SegmentCursor(each, slots.next(), range)).toList()));
    return cursors;
  }

  private static BitSet findIncludedSlots(Input input, StringTable keys) {
    BitSet slots = keys.findIndexes(requireNonNullElse(input.keys(), List.of()));
    slots.set(0, input.keys() == null ? keys.size() : 0);

    return slots;
  }
}
