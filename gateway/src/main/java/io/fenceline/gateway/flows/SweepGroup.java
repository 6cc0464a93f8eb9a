package io.fenceline.gateway.flows;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.fragment.JointParts;
import io.fenceline.flow.fragment.JointRuns;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.RunMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The runs of a sweep that read their results from one {@link Column.Purpose#JOINT} column.
 *
 * @param runWindowNanos each run's share of the estimated CPU time of one of its windows
 */
public record SweepGroup(Column column, ColumnChoice choice, long runWindowNanos) {
  /** A run of a sweep, with the values of its swept parameters. */
  public record Member(BoundFlow flow, Map<String, Double> parameters, WindowRange windows) {}

  /** The CPU time of a plug-in's process counts toward a task, so its flows are not grouped. */
  public static boolean canJoin(BoundFlow flow) {
    return JointRuns.canJoin(flow.plan()) && flow.definition().plugins().isEmpty();
  }

  /**
   * Returns the group of each of {@code members} that has one, by its parameters. It counts in
   * {@code nodeUses} how often each node is computed.
   */
  public static Map<Map<String, Double>, SweepGroup> planGroups(
      List<Member> members, NodeUses nodeUses) {
    Map<Plan, List<Member>> membersByJointPlan = new HashMap<>();
    for (List<Member> candidates :
        members.stream().collect(Collectors.groupingBy(Member::windows)).values()) {
      Member first = candidates.getFirst();
      for (List<Integer> indexes :
          JointRuns.chooseGroups(
              listPlans(candidates), first.flow.keyCount(), first.windows.getWindowCount())) {
        List<Member> grouped = indexes.stream().map(candidates::get).toList();
        Plan joint = Plan.join(listPlans(grouped));
        membersByJointPlan.put(joint, grouped);
        JointParts parts = JointParts.of(joint, listPlans(grouped));
        nodeUses.addFlow(parts.common());
        parts.runs().forEach(run -> nodeUses.addFlow(run.plan()));
      }
    }
    // A run's part has the id of its flow, which is therefore not counted again.
    listPlans(members).forEach(nodeUses::addFlow);

    List<SweepGroup> groups =
        membersByJointPlan.entrySet().stream()
            .flatMap(entry -> planGroup(entry.getKey(), entry.getValue(), nodeUses).stream())
            .toList();
    long workNanos = groups.stream().mapToLong(group -> group.choice.jointWorkNanos()).sum();
    Map<Map<String, Double>, SweepGroup> groupsByParameters = new HashMap<>();
    for (SweepGroup group : groups) {
      SweepGroup ranked = group.withWorkNanos(workNanos);
      requireNonNull(group.choice.jointParameters())
          .forEach(parameters -> groupsByParameters.put(parameters, ranked));
    }
    return groupsByParameters;
  }

  public PlannedFlow planRun(BoundFlow flow) {
    Fragment fragment = FragmentPlanner.planJointRun(flow.plan(), column);
    return new PlannedFlow(flow, RunMode.BATCH, false, fragment, choice, runWindowNanos);
  }

  private SweepGroup withWorkNanos(long workNanos) {
    return new SweepGroup(
        column,
        new ColumnChoice(
            choice.keyCount(), choice.sharedNodeIds(), choice.jointParameters(), workNanos),
        runWindowNanos);
  }

  /** Returns a group whose work is only its own. */
  private static Optional<SweepGroup> planGroup(
      Plan joint, List<Member> members, NodeUses nodeUses) {
    long keyCount = members.getFirst().flow.keyCount();
    long windowCount = members.getFirst().windows.getWindowCount();
    List<Integer> sharedIds = nodeUses.chooseSharedNodes(joint, keyCount, windowCount);
    Column column = FragmentPlanner.planJointColumn(listPlans(members), keyCount, sharedIds);
    if (!JointRuns.hasShortBlocks(column, windowCount)) {
      return Optional.empty();
    }
    long blockWindowCount = Math.clamp(windowCount, 1, column.blockWindowCount());
    long windowNanos = column.estimateJointCost(blockWindowCount) / blockWindowCount;
    List<Map<String, Double>> parameters = members.stream().map(Member::parameters).toList();
    return Optional.of(
        new SweepGroup(
            column,
            new ColumnChoice(keyCount, sharedIds, parameters, windowNanos * windowCount),
            (windowNanos + nodeUses.estimateSharedWindowNanos(column.fragment()))
                / members.size()));
  }

  private static List<Plan> listPlans(List<Member> members) {
    return members.stream().map(member -> member.flow.plan()).toList();
  }
}
