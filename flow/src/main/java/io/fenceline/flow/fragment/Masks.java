package io.fenceline.flow.fragment;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the conditions, such as a universe, that limit the keys which a plan needs. */
final class Masks {
  /** The assumed fraction of the keys that a mask selects, unless the flow states their number. */
  static final double SELECTED_FRACTION = 0.3;

  /** The keys that are ever among the n greatest in a task's range, divided by n. */
  private static final double TOP_TURNOVER_FACTOR = 1.2;

  /** Bounds the planning of nested masks to about a second. */
  private static final int MAX_SEARCHED_NODE_COUNT = 1 << 19;

  /** The expressions that are null outside a mask. As columns, they are masks too. */
  private final Set<ContentHash> maskedHashes;

  /** Serves {@code whole} and its fragments. */
  Masks(Plan whole) {
    maskedHashes =
        analyzeWidths(whole).maskedIds().stream()
            .mapToObj(whole::getNodeHash)
            .collect(Collectors.toSet());
  }

  /** Estimates the fraction of the keys that the masks of a plan without columns select. */
  static double estimateSelectedFraction(Plan whole, long keyCount) {
    return findConditions(whole).stream()
        .mapToDouble(id -> findMaxTrueCount(whole, id))
        .filter(Double::isFinite)
        .map(count -> Math.min(1, TOP_TURNOVER_FACTOR * count / keyCount))
        .max()
        .orElse(SELECTED_FRACTION);
  }

  /**
   * Returns the most keys for which a condition holds at one bar, or infinity if that is unknown.
   */
  private static double findMaxTrueCount(Plan plan, int conditionId) {
    Node node = plan.getNodes().get(conditionId);
    Stream<Node> factors =
        node instanceof Node.Elementwise call && call.operator().getName().equals("and")
            ? call.arguments().stream().map(plan.getNodes()::get)
            : Stream.of(node);
    return factors
        .mapToDouble(factor ->
            factor instanceof Node.CrossSection top
                    && top.operator().getName().equals("cs_top")
                    && top.by().isEmpty()
                ? top.options().getInt("n")
                : Double.POSITIVE_INFINITY)
        .min()
        .orElseThrow();
  }

  /** Assumes that each condition of a plan without columns is a mask. */
  static KeyDemand.Widths analyzeWidths(Plan whole) {
    return KeyDemand.analyzeWidths(whole, findConditions(whole), _ -> false);
  }

  /** Returns the filter, and each per-key c in {@code if(c, x, null)}. */
  static Set<Integer> findConditions(Plan plan) {
    Set<Integer> ids = new TreeSet<>();
    plan.getFilter().ifPresent(ids::add);
    for (Node node : plan.getNodes()) {
      if (node instanceof Node.Elementwise call
          && call.operator().getTypingRule() == TypingRule.CONDITIONAL
          && plan.getNodes().get(call.arguments().getLast()) instanceof Node.Constant(double value)
          && Double.isNaN(value)) {
        ids.add(call.arguments().getFirst());
      }
    }
    ids.removeIf(
        id -> plan.getTyping(id).global() || plan.getNodes().get(id) instanceof Node.Aggregate);
    return ids;
  }

  /**
   * Returns the conditions to compute first, if that narrows the rest and is estimated to save
   * time.
   */
  List<Integer> findCuts(Plan plan, long keyCount) {
    var cones = new Cones(plan);
    Set<Integer> cuts = findConditions(plan);
    cuts.removeIf(id -> !cones.canCut(id, cones.getRetention(id)));
    if (estimateSearchedNodeCount(cones, cuts) > MAX_SEARCHED_NODE_COUNT) {
      return List.of();
    }
    for (int inner : List.copyOf(cuts)) {
      cuts.remove(inner);
      if (cuts.stream().noneMatch(outer -> cones.getCone(outer).get(inner))
          || !isNarrow(plan.replaceWithColumns(cuts))) {
        cuts.add(inner);
      }
    }
    Plan rest = plan.replaceWithColumns(cuts);
    if (cuts.isEmpty() || !isNarrow(rest)) {
      return List.of();
    }
    double[] nanos = plan.estimateNodeNanos(keyCount);
    double maskNanos =
        cuts.stream()
            .flatMapToInt(id -> cones.getCone(id).stream())
            .mapToDouble(id -> nanos[id])
            .sum();
    double restNanos = SELECTED_FRACTION * Arrays.stream(rest.estimateNodeNanos(keyCount)).sum();
    return maskNanos + restNanos < Arrays.stream(nanos).sum() ? List.copyOf(cuts) : List.of();
  }

  /** The plan, and each cut's column, is rebuilt once for each cut that is nested in it. */
  private static long estimateSearchedNodeCount(Cones cones, Set<Integer> cuts) {
    var cutIds = new BitSet();
    cuts.forEach(cutIds::set);
    var nestedIds = new BitSet();
    long nodeCount = 0;
    for (int outer : cuts) {
      BitSet innerIds = cones.getCone(outer).get(0, outer);
      innerIds.and(cutIds);
      nestedIds.or(innerIds);
      nodeCount += (long) innerIds.cardinality() * cones.getCone(outer).cardinality();
    }
    return nodeCount + (long) nestedIds.cardinality() * cones.getNodeCount();
  }

  /** Tells whether the columns of a fragment are expected to limit its keys. */
  boolean isNarrow(Plan plan) {
    Set<Integer> maskIds = findConditions(plan);
    maskIds.retainAll(plan.listColumnIds());
    return KeyDemand.analyzeWidths(plan, maskIds, id -> maskedHashes.contains(plan.getNodeHash(id)))
        .wideIds()
        .isEmpty();
  }
}
