package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/**
 * Several flows as one plan, in which equal expressions are one node. Immutable.
 *
 * @param plan has the outputs and filters of all flows as its outputs
 */
public record MergedPlan(Plan plan, List<Member> members) {
  /** One flow's outputs and filter, as nodes of the merged plan. */
  public record Member(List<Output> outputs, OptionalInt filter, boolean isSummary) {}

  public static MergedPlan of(Plan plan) {
    return new MergedPlan(
        plan, List.of(new Member(plan.getOutputs(), plan.getFilter(), plan.isSummary())));
  }

  /** Merges plans of one definition with different parameters, so that their plug-ins are equal. */
  public static MergedPlan of(List<Plan> plans) {
    Plan first = plans.getFirst();
    var builder = new PlanBuilder(first.getSchedule());
    List<Member> members = new ArrayList<>();
    for (Plan plan : plans) {
      if (!canMerge(first, plan)) {
        throw new IllegalArgumentException(
            "Flows %s and %s have different schedules or bars"
                .formatted(first.getFlowId(), plan.getFlowId()));
      }
      List<Output> outputs = new ArrayList<>();
      plan.getOutputs()
          .forEach(
              output -> outputs.add(builder.addOutput(output.name(), plan.getTerm(output.node()))));
      OptionalInt filter =
          plan.getFilter().isPresent()
              ? OptionalInt.of(
                  builder.addOutput("filter", plan.getTerm(plan.getFilter().getAsInt())).node())
              : OptionalInt.empty();
      members.add(new Member(outputs, filter, plan.isSummary()));
    }
    return new MergedPlan(
        builder.build(first.getName(), first.getInputs(), Map.of(), List.of()), members);
  }

  /** Returns whether two plans read the same bars at the same times. */
  public static boolean canMerge(Plan left, Plan right) {
    return listBarProperties(left).equals(listBarProperties(right));
  }

  /** Orders plans so that those with the most equal leading nodes are adjacent. */
  public static int comparePlans(Plan left, Plan right) {
    int id = countEqualLeadingNodes(left, right);
    return id < Math.min(left.getNodes().size(), right.getNodes().size())
        ? left.getTerm(id).getHash().compareTo(right.getTerm(id).getHash())
        : Integer.compare(left.getNodes().size(), right.getNodes().size());
  }

  public static int countEqualLeadingNodes(Plan left, Plan right) {
    int maxCount = Math.min(left.getNodes().size(), right.getNodes().size());
    int count = 0;
    while (count < maxCount
        && left.getTerm(count).getHash().equals(right.getTerm(count).getHash())) {
      count++;
    }
    return count;
  }

  private static List<Object> listBarProperties(Plan plan) {
    Schedule schedule = plan.getSchedule();
    return List.of(
        Optional.ofNullable(schedule.getCalendar()),
        schedule.getBarStep(),
        schedule.getWindowStep(),
        schedule.getDelay(),
        plan.getInputs(),
        plan.getAggregates().stream().map(Node.Aggregate::contentId).collect(Collectors.toSet()));
  }
}
