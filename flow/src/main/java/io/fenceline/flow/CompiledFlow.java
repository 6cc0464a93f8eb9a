package io.fenceline.flow;

import io.fenceline.flow.plan.Plan;
import java.util.List;

/**
 * A plan, and the definition from which another node compiles it again.
 *
 * @param splitDependentOutputs the outputs in which an adjustment for splits is not proved to
 *     cancel, so that each window has them in its own shares
 */
public record CompiledFlow(
    FlowDefinition definition,
    Plan plan,
    RestatedLags restatedLags,
    List<String> splitDependentOutputs) {}
