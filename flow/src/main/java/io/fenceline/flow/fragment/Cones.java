package io.fenceline.flow.fragment;

import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Retentions;
import io.fenceline.flow.plan.Revisions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;

/** What the planning of cuts needs to know of each node of one plan. */
final class Cones {
  final Plan plan;
  private final int[] retentions;
  private final BitSet[] cones;

  /** The nodes that no column can contain. */
  private final BitSet uncuttableIds = new BitSet();

  Cones(Plan plan) {
    this.plan = plan;
    retentions = Retentions.computeRetentions(plan);
    cones = new BitSet[retentions.length];
    for (int id = 0; id < cones.length; id++) {
      var cone = new BitSet();
      cone.set(id);
      plan.getNodes().get(id).arguments().forEach(argument -> cone.or(cones[argument]));
      cones[id] = cone;
      uncuttableIds.set(
          id,
          switch (plan.getNodes().get(id)) {
            case Node.State _, Node.Prior _ -> true;
            // A block can reach beyond a run, where an upstream flow need not be published.
            case Node.Aggregate aggregate ->
                aggregate.streamInputs().anyMatch(input -> input.upstream() != null);
            default -> false;
          });
    }
  }

  int getNodeCount() {
    return cones.length;
  }

  /** Returns the node and all that it reads, for reading only. */
  BitSet getCone(int id) {
    return cones[id];
  }

  int getRetention(int id) {
    return retentions[id];
  }

  /**
   * Tells whether a column can replace the node, if its readers restate it up to age {@code
   * retention}.
   */
  boolean canCut(int id, int retention) {
    Typing typing = plan.getTyping(id);
    // A column's block has no value for the keys that it lacks, and no strings.

    return !plan.getNodes().get(id).arguments().isEmpty()
        && !cones[id].intersects(uncuttableIds)
        && typing.type() == ValueType.NUMBER
        && typing.keyBound() != typing.global()
        && (retention == 0 || plan.getRevisions(id) != Revisions.DENSE);
  }

  /**
   * Returns the topmost nodes that {@code isSelected} accepts, of which a column can replace each.
   */
  List<Integer> findTopCuts(BiPredicate<Integer, Integer> isSelected) {
    int[] ages = new int[cones.length];
    Arrays.fill(ages, -1);
    plan.streamRootIds().forEach(id -> ages[id] = plan.getOutputRetention());
    plan.getStateIds().forEach(id -> ages[id] = 0);
    List<Integer> cuts = new ArrayList<>();
    for (int id = cones.length - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (ages[id] >= 0 && canCut(id, ages[id]) && isSelected.test(id, ages[id])) {
        cuts.add(id);
      } else if (ages[id] >= 0) {
        int age = node instanceof Node.Release ? 0 : ages[id] + plan.getReach(id);
        node.arguments().forEach(argument -> ages[argument] = Math.max(ages[argument], age));
      }
    }
    return cuts;
  }
}
