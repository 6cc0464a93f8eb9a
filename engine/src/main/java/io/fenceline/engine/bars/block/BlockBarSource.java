package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.fold.StringCodes;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Serves blocks to stage 2. A bar that no block covers is null. Not thread-safe. */
public final class BlockBarSource implements BarSource {
  private record MappedBlock(BarBlock block, int[] slots, StringCodes codes) {}

  private final String[] keys;
  private final StringDictionary strings = new StringDictionary();
  private final List<List<MappedBlock>> blocksByAggregate = new ArrayList<>();

  /**
   * Creates a source from computed blocks.
   *
   * @param groups the result of {@link BarBlockPlanner#planGroups}
   * @param blocks for each group, the blocks of its aggregates
   */
  public BlockBarSource(Plan plan, List<BarBlockGroup> groups, List<List<BarBlock>> blocks) {
    KeyUnion union =
        KeyUnion.of(blocks.stream().flatMap(List::stream).map(BarBlock::getKeys).toList());
    keys = union.keys().toArray();
    List<Node.Aggregate> aggregates = plan.getAggregates();
    aggregates.forEach(_ -> blocksByAggregate.add(new ArrayList<>()));
    Iterator<int[]> slots = union.slots().iterator();
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      Iterator<BarBlock> groupBlocks = blocks.get(groupIndex).iterator();
      for (Node.Aggregate aggregate : groups.get(groupIndex).aggregates()) {
        BarBlock block = groupBlocks.next();
        blocksByAggregate
            .get(aggregates.indexOf(aggregate))
            .add(
                new MappedBlock(block, slots.next(), new StringCodes(block.getStrings(), strings)));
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
  public double internString(String string) {
    return strings.intern(string);
  }

  @Override
  public String getString(double code) {
    return strings.getString((int) code);
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    Arrays.fill(row, 0, keys.length, Double.NaN);
    for (MappedBlock mapped : findBlocks(aggregateIndex, bar, bar)) {
      mapped.block.readBar(bar, mapped.slots, row);
      if (mapped.block.getStrings().size() > 0) {
        for (int slot : mapped.slots) {
          row[slot] = mapped.codes.translate(row[slot]);
        }
      }
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    for (MappedBlock mapped : findBlocks(aggregateIndex, minBar, step - 1)) {
      mapped.block.readRevisions(step, step, minBar, translateCells(mapped, sink));
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, firstBar + index, rows[index]);
    }
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, rows);
    for (MappedBlock mapped : findBlocks(aggregateIndex, firstBar, firstBar + rows.length - 1)) {
      mapped.block.readRevisions(firstBar, step, firstBar, translateCells(mapped, sink));
    }
  }

  private static RevisionSink translateCells(MappedBlock mapped, RevisionSink sink) {
    return (bar, keyIndex, value) ->
        sink.accept(bar, mapped.slots[keyIndex], mapped.codes.translate(value));
  }

  private List<MappedBlock> findBlocks(int aggregateIndex, long firstBar, long lastBar) {
    List<MappedBlock> blocks = blocksByAggregate.get(aggregateIndex);
    int from =
        BinarySearch.findFirst(
            0, blocks.size(), each -> blocks.get(each).block.getLastBar() >= firstBar);
    int to =
        BinarySearch.findFirst(
            from, blocks.size(), each -> blocks.get(each).block.getFirstBar() > lastBar);
    return blocks.subList(from, to);
  }
}
