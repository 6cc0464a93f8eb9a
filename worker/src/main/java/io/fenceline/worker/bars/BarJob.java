package io.fenceline.worker.bars;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.FlowDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** One scan of segments. */
record BarJob(FlowDescriptor flow, BarBlockGroup group, Map<BlockPriority, ScanPool> scanPools)
    implements BlockJob {
  /** Scanning fewer rows costs less than two round trips. */
  private static final long MIN_SHARED_ROW_COUNT = 50_000;

  static BarBlockGroup rebuildGroup(BlockRecipe.Bars recipe, Plan plan) {
    Map<ContentHash, Node.Aggregate> aggregates = new HashMap<>();
    plan.getAggregates().forEach(aggregate -> aggregates.put(aggregate.contentId(), aggregate));
    return new BarBlockGroup(
        recipe.aggregateIds().stream().map(id -> requireNonNull(aggregates.get(id))).toList(),
        plan.getSchedule(),
        recipe.extent());
  }

  BarJob withAllKeys() {
    return new BarJob(flow, group.withAllKeys(), scanPools);
  }

  @Override
  public List<ContentHash> listBlockIds() {
    return group.aggregates().stream().map(group::getBlockId).toList();
  }

  @Override
  public BlockJob selectBlocks(List<Integer> indexes) {
    return new BarJob(
        flow,
        group.withAggregates(indexes.stream().map(group.aggregates()::get).toList()),
        scanPools);
  }

  @Override
  public OptionalLong findPlacementKey() {
    long rowCount =
        ScanPool.listSegments(group).stream()
            .mapToLong(segment -> segment.statistics().rowCount())
            .sum();
    return rowCount < MIN_SHARED_ROW_COUNT
        ? OptionalLong.empty()
        : OptionalLong.of(group.getPlacementKey());
  }

  @Override
  public BlockRecipe getRecipe() {
    return new BlockRecipe.Bars(
        flow, group.aggregates().stream().map(Node.Aggregate::contentId).toList(), group.extent());
  }

  @Override
  public Result computeBlocks(BlockPriority priority) {
    return requireNonNull(scanPools.get(priority)).computeBlocks(flow.flowId(), group);
  }
}
