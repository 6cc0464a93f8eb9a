package io.fenceline.engine.graph;

import java.util.List;

/**
 * What every {@link NodeState} is built from.
 *
 * @param history the greatest age, from a window's last bar, at which the node is needed
 * @param retention the greatest age, from any one step, at which it is needed
 * @param reach the greatest age at which it reads its arguments
 */
record NodeSpec(
    GraphContext context,
    List<NodeState> arguments,
    boolean isGlobal,
    int history,
    int retention,
    int reach) {}
