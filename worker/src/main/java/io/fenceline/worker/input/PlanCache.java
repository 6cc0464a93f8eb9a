package io.fenceline.worker.input;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.FlowDescriptor;
import java.util.List;

/** Compiles each definition once. Thread-safe. */
public final class PlanCache {
  private static final int MAX_PLAN_COUNT = 64;

  private final PlanHolderCache<ContentHash, CompiledFlow> flows =
      new PlanHolderCache<>(MAX_PLAN_COUNT, flow -> List.of(flow.plan()));

  private final TreeScorers scorers;

  public PlanCache(TreeScorers scorers) {
    this.scorers = scorers;
  }

  public Plan getPlan(FlowDescriptor flow) {
    return getFlow(flow).plan();
  }

  /** A worker of another release must not publish another plan's results under the flow's id. */
  public CompiledFlow getFlow(FlowDescriptor flow) {
    CompiledFlow compiled = compileFlow(flow.definition());
    Plan plan = compiled.plan();
    if (!plan.getFlowId().equals(flow.flowId())) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "This worker compiles flow %s to id %s: it runs another release than the gateway"
              .formatted(flow.flowId(), plan.getFlowId()));
    }
    return compiled;
  }

  /** The key is not the flow's id, which stays the same when its calendar changes. */
  public CompiledFlow compileFlow(byte[] encodedDefinition) {
    return flows.getValue(
        ContentHash.of(encodedDefinition),
        () -> {
          FlowDefinition definition = FlowDefinition.decode(encodedDefinition);
          return FlowCompiler.compile(definition, definition::listCalendarChanges, scorers);
        });
  }
}
