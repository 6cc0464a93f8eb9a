package io.fenceline.flow.plan;

import io.fenceline.flow.operator.TypingRule;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The keys that a plan's inputs must have for its expressions to have any value.
 *
 * @param namedKeys for each literal of {@code at_key}, the inputs that must have it
 * @param joinedInputs pairs of inputs whose values of one key an expression needs together
 */
public record KeyRequirements(Map<String, Set<Input>> namedKeys, Set<List<Input>> joinedInputs) {
  public static KeyRequirements of(Plan plan) {
    var requirements = new KeyRequirements(new TreeMap<>(), new LinkedHashSet<>());
    List<Input> inputs = plan.getInputs();
    // By node id, a bit for each input in which a key needs records to have a value.
    long[] needed = new long[plan.getNodes().size()];
    Set<Long> joinedSets = new TreeSet<>();
    for (int id = 0; id < needed.length; id++) {
      Node node = plan.getNodes().get(id);
      long joined = findJoinedInputs(plan, node, needed);
      joinedSets.add(joined);
      boolean isStatistic =
          node instanceof Node.CrossSection call
              && call.operator().getTypingRule() == TypingRule.GLOBAL;
      needed[id] =
          !plan.getTyping(id).keyBound()
              ? 0
              : isStatistic ? needed[node.arguments().getLast()] : joined;
      if (node instanceof Node.AtKey(int argument, String key)
          && !key.equals(Upstream.WINDOW_KEY)) {
        requirements
            .namedKeys
            .computeIfAbsent(key, _ -> new LinkedHashSet<>())
            .addAll(selectInputs(inputs, needed[argument]));
      }
    }
    for (long joined : joinedSets) {
      List<Input> selected = selectInputs(inputs, joined);
      for (int index = 1; index < selected.size(); index++) {
        for (Input earlier : selected.subList(0, index)) {
          requirements.joinedInputs.add(List.of(earlier, selected.get(index)));
        }
      }
    }
    return requirements;
  }

  private static long findJoinedInputs(Plan plan, Node node, long[] needed) {
    LongStream arguments = node.arguments().stream().mapToLong(id -> needed[id]);
    return switch (node) {
      case Node.Aggregate aggregate -> 1L << plan.getInputs().indexOf(aggregate.input());
      case Node.Lookup lookup -> needed[lookup.key()];
      case Node.TableCall call -> needed[call.arguments().getFirst()];
      case Node.Elementwise call when call.operator().getTypingRule() == TypingRule.CONDITIONAL ->
          needed[call.arguments().getFirst()]
              | intersectBranches(plan, call.arguments().subList(1, 3), needed);
      case Node.Elementwise call when call.operator().getTypingRule() != TypingRule.ANY_ARGUMENT ->
          intersectBranches(plan, call.arguments(), needed);
      case Node.Predict _, Node.Panel _ -> 0;
      default -> arguments.reduce(0, (left, right) -> left | right);
    };
  }

  private static long intersectBranches(Plan plan, List<Integer> ids, long[] needed) {
    return ids.stream()
        .filter(id ->
            !(plan.getNodes().get(id) instanceof Node.Constant(double value)
                && Double.isNaN(value)))
        .mapToLong(id -> needed[id])
        .reduce((left, right) -> left & right)
        .orElse(0);
  }

  private static List<Input> selectInputs(List<Input> inputs, long bits) {
    return IntStream.range(0, inputs.size())
        .filter(index -> (bits >>> index & 1) != 0)
        .mapToObj(inputs::get)
        .toList();
  }
}
