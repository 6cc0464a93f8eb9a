package io.fenceline.engine.graph;

import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every {@link NodeState} is built from.
 *
 * @param history the greatest age, from a window's last bar, at which the node is needed
 * @param retention the greatest age, from any one step, at which it is needed
 * @param reach the greatest age at which it reads its arguments
 * @param barNumbers the numbers in their sessions of the bars at which it is needed, or null for
 *     all bars
 */
record NodeSpec(
    GraphContext context,
    Node node,
    List<NodeState> arguments,
    boolean isGlobal,
    int history,
    int retention,
    int reach,
    @Nullable BitSet barNumbers) {
  NodeSpec withRetention(int newRetention) {
    return new NodeSpec(
        context, node, arguments, isGlobal, history, newRetention, reach, barNumbers);
  }

  /** See {@link Options#getMaxFitAge}. */
  int getMaxFitAge() {
    return switch (node) {
      case Node.TimeSeries call -> call.options().getMaxFitAge(context.schedule);
      case Node.Panel call -> call.options().getMaxFitAge(context.schedule);
      default -> 0;
    };
  }
}
