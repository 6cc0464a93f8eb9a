package io.fenceline.gateway.runs;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.rpc.gate.CostEstimate;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.rpc.gate.RunSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides the runs of one sweep into {@link RunGroup}s. */
final class SweepGrouper {
  private static final int MAX_RUN_COUNT = 16;

  /** A group of this size ends where the next run shares less than its own runs do. */
  private static final int TARGET_RUN_COUNT = 8;

  /** One slot's share of a default worker's memory for operator state. */
  static final long MAX_MEMORY_BYTES = 125 << 20;

  private static final double MAX_COST_RATIO = 0.9;

  /** A planned run and its compiled flow. */
  record PlannedRun(RunSpec spec, BoundFlow flow) {
    Plan getPlan() {
      return flow.plan();
    }
  }

  private SweepGrouper() {}

  /** Returns the specs in the order of {@code runs}. */
  static List<RunSpec> assignGroups(List<PlannedRun> runs) {
    List<PlannedRun> remaining =
        runs.stream()
            .filter(run -> run.spec().mode() == RunMode.BATCH)
            .sorted(Comparator.comparing(PlannedRun::getPlan, MergedPlan::comparePlans))
            .toList();
    Map<RunId, RunGroup> groups = new HashMap<>();
    while (remaining.size() > 1) {
      List<PlannedRun> members = remaining.subList(0, countMembers(remaining));
      CostEstimate cost = estimateCost(members);
      while (members.size() > 1 && cost.memoryBytes() > MAX_MEMORY_BYTES) {
        long fittingCount = members.size() * MAX_MEMORY_BYTES / cost.memoryBytes();
        members = members.subList(0, Math.clamp(fittingCount, 1, MAX_RUN_COUNT));
        cost = estimateCost(members);
      }
      remaining = remaining.subList(members.size(), remaining.size());
      long separateNanos =
          members.stream().mapToLong(run -> run.spec().flow().cost().windowNanos()).sum();
      if (members.size() > 1 && cost.windowNanos() < MAX_COST_RATIO * separateNanos) {
        List<RunId> runIds = members.stream().map(run -> run.spec().runId()).toList();
        var group = new RunGroup(ContentHash.of(runIds.toString()), runIds.size(), cost);
        runIds.forEach(runId -> groups.put(runId, group));
      }
    }
    return runs.stream().map(run -> run.spec().withGroup(groups.get(run.spec().runId()))).toList();
  }

  /**
   * Returns the length of the prefix of {@code runs} that forms the next group, if it fits in
   * memory.
   */
  private static int countMembers(List<PlannedRun> runs) {
    Plan first = runs.getFirst().getPlan();
    int count = 1;
    for (; count < Math.min(runs.size(), MAX_RUN_COUNT); count++) {
      Plan next = runs.get(count).getPlan();
      boolean sharesLess =
          MergedPlan.countEqualLeadingNodes(first, next)
              < MergedPlan.countEqualLeadingNodes(first, runs.get(count - 1).getPlan());
      if (!MergedPlan.canMerge(first, next) || (count >= TARGET_RUN_COUNT && sharesLess)) {
        break;
      }
    }
    return count;
  }

  private static CostEstimate estimateCost(List<PlannedRun> runs) {
    Plan merged = MergedPlan.of(runs.stream().map(PlannedRun::getPlan).toList()).plan();
    BoundFlow flow = runs.getFirst().flow();
    return new BoundFlow(flow.definition(), merged, flow.datasets(), flow.keyCount())
        .estimateCost(RunMode.BATCH);
  }
}
