package io.fenceline.flow;

import io.fenceline.flow.plan.Plan;

/** A plan, and the definition from which another node compiles it again. */
public record CompiledFlow(FlowDefinition definition, Plan plan, RestatedLags restatedLags) {}
