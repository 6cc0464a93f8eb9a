package io.fenceline.flow.fragment;

import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.plan.FailureCheck;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the keys on which a plan's outputs and checks depend, so that the others need not be
 * evaluated.
 *
 * <p>It derives each node's <em>support</em>, outside which the node is null at every bar and step
 * that is evaluated. The rules are those that make an expression key-bound. Only keys in the
 * support of all its arguments can be members of a cross-section, and only those in an output's
 * support can have a row.
 */
public final class KeyDemand {
  /** What is known of the keys, as sets of their indexes. */
  public interface Leaves {
    /**
     * Returns the keys for which a per-key column has a value, or one other than 0 if {@code
     * isTrue}.
     */
    BitSet findColumnKeys(int nodeId, boolean isTrue);

    BitSet findNamedKeys(List<String> names);
  }

  private final Plan plan;
  private final Leaves leaves;
  private final Set<Integer> assumedMaskIds;
  private final BitSet allKeys = new BitSet();
  private final List<BitSet> supports = new ArrayList<>();
  private final Map<Integer, BitSet> trueKeysByColumnId = new HashMap<>();

  private KeyDemand(Plan plan, int keyCount, Leaves leaves, Set<Integer> assumedMaskIds) {
    this.assumedMaskIds = assumedMaskIds;
    this.plan = plan;
    this.leaves = leaves;
    allKeys.set(0, keyCount);
    for (int id = 0; id < plan.getNodes().size(); id++) {
      supports.add(deriveSupport(id));
    }
  }

  /** Returns those of the keys [0, keyCount) that must be evaluated. */
  public static BitSet findDemandedKeys(Plan plan, int keyCount, Leaves leaves) {
    var demand = new KeyDemand(plan, keyCount, leaves, Set.of());
    if (plan.hasStates()) {
      // A key without a row now can have one in a later window, which continues its states.
      return demand.allKeys;
    }
    BitSet keys = demand.findRowKeys();
    plan.getChecks().forEach(check -> keys.or(demand.findCheckedKeys(check)));
    plan.getNodes().forEach(node -> keys.or(demand.findReadKeys(node)));
    return keys;
  }

  /**
   * What {@link #analyzeWidths} expects of each node.
   *
   * @param wideIds the nodes that must be evaluated for all keys
   * @param maskedIds the nodes that are null for the keys that no mask selects
   */
  record Widths(BitSet wideIds, BitSet maskedIds) {}

  /**
   * Assumes that each of {@code maskIds} holds, and each of the columns {@code maskedColumnIds} has
   * values, for only a few keys. It models the other keys as one.
   */
  static Widths analyzeWidths(Plan plan, Set<Integer> maskIds, IntPredicate maskedColumnIds) {
    var demand =
        new KeyDemand(
            plan,
            1,
            new Leaves() {
              @Override
              public BitSet findColumnKeys(int nodeId, boolean isTrue) {
                return BitSet.valueOf(new long[] {maskedColumnIds.test(nodeId) ? 0 : 1});
              }

              @Override
              public BitSet findNamedKeys(List<String> names) {
                return new BitSet();
              }
            },
            maskIds);
    var widths = new Widths(new BitSet(), new BitSet());
    if (!demand.findRowKeys().isEmpty()) {
      plan.getOutputs().forEach(output -> widths.wideIds.set(output.node()));
    }
    plan.getChecks().stream()
        .filter(check -> !demand.findCheckedKeys(check).isEmpty())
        .forEach(check -> widths.wideIds.set(check.node()));
    for (int id = plan.getNodes().size() - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      widths.maskedIds.set(id, demand.supports.get(id).isEmpty());
      if (node.readsOtherKeys() ? !demand.findReadKeys(node).isEmpty() : widths.wideIds.get(id)) {
        widths.wideIds.set(id);
        node.arguments().forEach(widths.wideIds::set);
      }
    }
    return widths;
  }

  private BitSet findRowKeys() {
    var keys = new BitSet();
    for (Output output : plan.getOutputs()) {
      if (plan.getTyping(output.node()).keyBound() && !plan.isSummary()) {
        keys.or(supports.get(output.node()));
      }
    }
    plan.getFilter().ifPresent(id -> keys.and(findTrueKeys(id)));
    return keys;
  }

  private BitSet findCheckedKeys(FailureCheck check) {
    return plan.getTyping(check.node()).global() ? new BitSet() : supports.get(check.node());
  }

  /** Returns the keys that {@code node} reads for the values of other keys. */
  private BitSet findReadKeys(Node node) {
    if (node instanceof Node.AtKey atKey) {
      return leaves.findNamedKeys(List.of(atKey.key()));
    }
    if (node instanceof Node.Lookup || node instanceof Node.TableCall) {
      return supports.get(node.arguments().getFirst());
    }
    return node.readsOtherKeys() ? intersectSupports(node.arguments()) : new BitSet();
  }

  private BitSet deriveSupport(int id) {
    return switch (plan.getNodes().get(id)) {
      case Node.Constant(double value) when Double.isNaN(value) -> new BitSet();
      case Node _ when !plan.getTyping(id).keyBound() -> allKeys;
      case Node.Column _ ->
          plan.getTyping(id).global() ? allKeys : leaves.findColumnKeys(id, false);
      case Node.Aggregate aggregate ->
          aggregate.input().keys() == null
              ? allKeys
              : leaves.findNamedKeys(aggregate.input().keys());
      case Node.Elementwise call -> applyRule(call.operator(), call.arguments());
      case Node.TimeSeries call -> applyRule(call.operator(), call.arguments());
      case Node.Panel call ->
          applyRule(call.operator(), Node.Panel.omitWeight(call.arguments(), call.options()));
      case Node.CrossSection call when call.operator().getTypingRule() == TypingRule.KEY_BOUND ->
          intersectSupports(call.arguments());
      case Node.CrossSection call -> supports.get(call.by().orElseThrow());
      case Node.FirstRelease(int argument) -> supports.get(argument);
      case Node.Lookup lookup -> supports.get(lookup.key());
      case Node.TableCall call -> supports.get(call.arguments().getFirst());
      case Node.StringCall call -> intersectSupports(call.arguments());
      default -> allKeys;
    };
  }

  private BitSet applyRule(OperatorDefinition operator, List<Integer> arguments) {
    return switch (operator.getTypingRule()) {
      case ANY_ARGUMENT -> intersectSupports(arguments);
      case ANY_REGRESSOR -> intersectSupports(arguments.subList(1, arguments.size()));
      case ALL_ARGUMENTS -> {
        var keys = new BitSet();
        arguments.forEach(argument -> keys.or(supports.get(argument)));
        yield keys;
      }
      case CONDITIONAL -> {
        BitSet keys = intersectSupports(arguments.subList(0, 2));
        keys.and(findTrueKeys(arguments.getFirst()));
        keys.or(intersectSupports(List.of(arguments.getFirst(), arguments.getLast())));
        yield keys;
      }
      case NEVER_KEY_BOUND, KEY_BOUND, GLOBAL -> allKeys;
    };
  }

  private BitSet findTrueKeys(int id) {
    if (assumedMaskIds.contains(id)) {
      return new BitSet();
    }
    return plan.getNodes().get(id) instanceof Node.Column && !plan.getTyping(id).global()
        ? trueKeysByColumnId.computeIfAbsent(id, _ -> leaves.findColumnKeys(id, true))
        : supports.get(id);
  }

  private BitSet intersectSupports(List<Integer> ids) {
    var keys = (BitSet) allKeys.clone();
    ids.forEach(id -> keys.and(supports.get(id)));
    return keys;
  }
}
