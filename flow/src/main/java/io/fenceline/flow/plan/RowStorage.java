package io.fenceline.flow.plan;

import io.fenceline.flow.operator.Scope;
import java.util.List;
import java.util.Set;

/** Where the evaluator finds the values of a node. */
public enum RowStorage {
  /** In a row for each retained bar. */
  STORED,
  /** In the rows of the argument, of which the node is a lag. */
  SHIFTED,
  /** Not stored: its only reader computes them when it needs them. */
  INLINED;

  /** Bounds the recursion when a node is read. */
  private static final int MAX_DEPTH = 4;

  /** Computing one of these again costs less than loading its row from memory. */
  private static final Set<String> INLINED_OPERATORS =
      Set.of("+", "-", "*", "/", "negate", "abs", "sign", "least", "greatest", "<", ">", "not");

  /** Returns the storage by node id. */
  public static RowStorage[] chooseStorage(Plan plan) {
    List<Node> nodes = plan.getNodes();
    boolean[] isInlinable = findInlinableNodes(plan);
    var storage = new RowStorage[nodes.size()];
    int[] depths = new int[nodes.size()];
    for (int id = 0; id < storage.length; id++) {
      Node node = nodes.get(id);
      int depth = 1 + node.arguments().stream().mapToInt(each -> depths[each]).max().orElse(0);
      RowStorage preferred = isConsecutiveLag(node) ? SHIFTED : isInlinable[id] ? INLINED : STORED;
      storage[id] = depth > MAX_DEPTH ? STORED : preferred;
      depths[id] = storage[id] == STORED ? 0 : depth;
    }
    return storage;
  }

  static boolean isConsecutiveLag(Node node) {
    return node instanceof Node.TimeSeries call
        && call.operator().getCanonicalName().equals("lag")
        && call.options().getScope() != Scope.TIME_OF_DAY;
  }

  private static boolean[] findInlinableNodes(Plan plan) {
    List<Node> nodes = plan.getNodes();
    boolean[] isInlinable = new boolean[nodes.size()];
    int[] readCounts = new int[nodes.size()];
    for (int id = 0; id < nodes.size(); id++) {
      Node node = nodes.get(id);
      isInlinable[id] =
          node instanceof Node.Elementwise call
              && INLINED_OPERATORS.contains(call.operator().getName())
              && !plan.getTyping(id).global();
      for (int argument : node.arguments()) {
        isInlinable[argument] &= ++readCounts[argument] == 1 && node instanceof Node.Elementwise;
      }
    }
    plan.getOutputs().forEach(output -> isInlinable[output.node()] = false);
    plan.getFilter().ifPresent(id -> isInlinable[id] = false);
    return isInlinable;
  }
}
