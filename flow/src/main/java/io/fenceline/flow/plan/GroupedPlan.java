package io.fenceline.flow.plan;

import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.TypingRule;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Analyzes a plan with a {@code key} statement. A <em>group</em> is the keys with equal values of
 * that statement's expressions at a window's last bar. Immutable.
 */
public final class GroupedPlan {
  private final Plan plan;

  /** The nodes that are equal for all keys of a group. */
  private final BitSet uniformIds = new BitSet();

  /** Whether only a key's name decides its group, so that no key ever changes its group. */
  private final boolean hasFixedGroups;

  public GroupedPlan(Plan plan) {
    this.plan = plan;
    List<Node> nodes = plan.getNodes();
    var fixedIds = new BitSet();
    for (int id = 0; id < nodes.size(); id++) {
      fixedIds.set(
          id,
          switch (nodes.get(id)) {
            case Node.Key _, Node.Text _ -> true;
            case Node.StringCall call -> call.arguments().stream().allMatch(fixedIds::get);
            default -> false;
          });
    }
    hasFixedGroups = plan.getRowKeyIds().stream().allMatch(fixedIds::get);
    for (int id = 0; id < nodes.size(); id++) {
      uniformIds.set(
          id,
          plan.getTyping(id).global()
              || plan.getRowKeyIds().contains(id)
              || hasUniformResult(nodes.get(id)));
    }
  }

  /** Tells whether the node is proved to be equal for all keys of a group. */
  public boolean isUniform(int nodeId) {
    return uniformIds.get(nodeId);
  }

  private boolean hasUniformResult(Node node) {
    return switch (node) {
      case Node.Elementwise _, Node.StringCall _, Node.Predict _ ->
          node.arguments().stream().allMatch(this::isUniform);
      case Node.TimeSeries _ ->
          hasFixedGroups && node.arguments().stream().allMatch(this::isUniform);
      case Node.CrossSection call ->
          call.operator().getTypingRule() == TypingRule.GLOBAL
              && call.by().stream().allMatch(this::isUniform);
      case Node.Lookup lookup -> isUniform(lookup.key());
      default -> false;
    };
  }

  /**
   * Returns the plan in which each output that is not global is key-bound, so that a key without
   * records gives its group no row. Returns nothing if no expression shows which groups exist.
   */
  public Optional<Plan> bindOutputs() {
    var builder = new PlanBuilder(plan.getSchedule());
    var terms = new FlagTerms(builder);
    Term presence =
        plan.getRowKeyIds().stream()
            .map(plan::getTerm)
            .filter(part -> part.getTyping().keyBound())
            .findFirst()
            .orElseGet(() -> terms.merge(streamMemberValues(terms)));
    if (terms.isNone(presence)) {
      return Optional.empty();
    }
    builder.copyRoots(
        plan,
        plan::getTerm,
        id ->
            plan.getTyping(id).keyBound() || plan.getTyping(id).global()
                ? plan.getTerm(id)
                : terms.keepIfPresent(plan.getTerm(id), presence));
    return Optional.of(builder.buildFragment(plan.getHeader(), 0));
  }

  /** Streams an argument of each statistic of the groups, carried forward over its history. */
  private Stream<Term> streamMemberValues(FlagTerms terms) {
    return uniformIds.stream()
        .boxed()
        .flatMap(id ->
            plan.getNodes().get(id) instanceof Node.CrossSection call && call.by().isPresent()
                ? call.values().stream()
                    .map(plan::getTerm)
                    .filter(value -> value.getTyping().keyBound())
                    .limit(1)
                    .map(value -> terms.extend(value, plan.getHistory(id), Scope.ALL))
                : Stream.empty());
  }
}
