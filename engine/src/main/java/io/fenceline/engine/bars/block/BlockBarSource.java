package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Serves blocks to stage 2. A bar that no block covers is null. Not thread-safe. */
public final class BlockBarSource implements BarSource {

  private final String[] keys;
  private final StringDictionary strings = new StringDictionary();
  private final List<AggregateBlocks> blocksByAggregate = new ArrayList<>();

  /**
   * Creates a source from computed blocks.
   *
   * @param groups the result of {@link BarBlockPlanner#planGroups}
   * @param blocks for each group, the blocks of its aggregates
   */
  public BlockBarSource(Plan plan, List<BarBlockGroup> groups, List<List<BarBlock>> blocks) {
    Map<ContentHash, Integer> tableIndexes = new HashMap<>();
    List<StringTable> tables = new ArrayList<>();
    for (BarBlock block : blocks.stream().flatMap(List::stream).toList()) {
      if (tableIndexes.putIfAbsent(block.getKeys().hash(), tables.size()) == null) {
        tables.add(block.getKeys().table());
      }
    }
    KeyUnion union = KeyUnion.of(tables);
    keys = union.keys().toArray();
    List<Node.Aggregate> aggregates = plan.getAggregates();
    aggregates.forEach(_ -> blocksByAggregate.add(new AggregateBlocks(keys.length)));
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      Iterator<BarBlock> groupBlocks = blocks.get(groupIndex).iterator();
      for (Node.Aggregate aggregate : groups.get(groupIndex).aggregates()) {
        BarBlock block = groupBlocks.next();
        int[] slots = union.slots().get(requireNonNull(tableIndexes.get(block.getKeys().hash())));
        blocksByAggregate.get(aggregates.indexOf(aggregate)).addBlock(block, slots, strings);
      }
    }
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
    return new BlockBarSource(
        plan,
        groups,
        groups.stream().map(group -> BarBlockComputer.computeBlocks(group, loader)).toList());
  }

  @Override
  public int getKeyCount() {
    return keys.length;
  }

  @Override
  public String getKey(int slot) {
    return keys[slot];
  }

  @Override
  public StringDictionary getStrings() {
    return strings;
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    blocksByAggregate.get(aggregateIndex).readBar(bar, row);
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    blocksByAggregate.get(aggregateIndex).readRevisions(step, step, minBar, step - 1, sink);
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, firstBar + index, rows[index]);
    }
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, rows);
    blocksByAggregate
        .get(aggregateIndex)
        .readRevisions(firstBar, step, firstBar, firstBar + rows.length - 1, sink);
  }
}
