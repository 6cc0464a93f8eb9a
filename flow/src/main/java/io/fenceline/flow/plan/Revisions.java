package io.fenceline.flow.plan;

import io.fenceline.flow.operator.Typing;
import java.util.List;
import java.util.Set;

/**
 * How many of a node's earlier cells a step typically changes. Only {@link #NONE} is a guarantee.
 */
public enum Revisions {
  NONE,

  /** Those of the keys that were revised, or one for each bar if the node is global. */
  SPARSE,

  /** Those of all keys, in each bar in which any was revised. */
  DENSE;

  private static final Set<String> CONDITIONS =
      Set.of("<", "<=", ">", ">=", "==", "!=", "and", "or", "not", "is_null", "cs_top");

  static Revisions derive(Node node, Typing typing, List<Term> arguments) {
    // A key that appears in a live run gets its name at the earlier bars too.
    if (node instanceof Node.Aggregate || node instanceof Node.Key) {
      return SPARSE;
    }
    List<Term> revised =
        arguments.stream().filter(argument -> argument.getRevisions() != NONE).toList();
    if (revised.isEmpty() || node instanceof Node.Release) {
      return NONE;
    }
    boolean reachesAllKeys =
        node.readsOtherKeys()
            || revised.stream()
                .anyMatch(
                    argument -> argument.getRevisions() == DENSE || argument.getTyping().global());
    return reachesAllKeys && !typing.global() && !isCondition(node) ? DENSE : SPARSE;
  }

  /** Tells whether the values are 0, 1 or null, so that most changes of an argument change none. */
  public static boolean isCondition(Node node) {
    return switch (node) {
      case Node.Elementwise call -> CONDITIONS.contains(call.operator().getName());
      case Node.CrossSection call -> CONDITIONS.contains(call.operator().getName());
      default -> false;
    };
  }
}
