package io.fenceline.engine.graph;

import java.util.List;

/**
 * What every {@link NodeState} is built from.
 *
 * @param history the greatest age at which the node is needed
 * @param reach the greatest age at which it reads its arguments
 */
record NodeSpec(GraphContext context, List<NodeState> arguments, int history, int reach) {}
