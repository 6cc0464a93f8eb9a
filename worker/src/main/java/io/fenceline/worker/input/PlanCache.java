package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.FlowDescriptor;

/** Compiles each flow once. Thread-safe. */
public final class PlanCache {
  private static final int MAX_PLAN_COUNT = 64;

  private final Cache<ContentHash, Plan> plans =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_PLAN_COUNT).build();

  public Plan getPlan(FlowDescriptor flow) {
    return plans.get(flow.flowId(), _ -> compilePlan(flow));
  }

  /** A worker of another release must not publish another plan's results under the flow's id. */
  private static Plan compilePlan(FlowDescriptor flow) {
    Plan plan = FlowCompiler.compile(FlowDefinition.decode(flow.definition()));
    if (!plan.getFlowId().equals(flow.flowId())) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "This worker compiles flow %s to id %s: it runs another release than the gateway"
              .formatted(flow.flowId(), plan.getFlowId()));
    }
    return plan;
  }
}
