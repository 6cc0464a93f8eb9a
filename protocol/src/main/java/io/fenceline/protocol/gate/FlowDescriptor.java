package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * A flow as the gate sees it.
 *
 * @param definition what a worker needs to rebuild the plan; opaque to the gate
 * @param kernelVersion only workers with this version of the numeric kernels get its tasks
 * @param inputKey equal for flows that share input work, such as a hash of their datasets and
 *     schedule; such flows are placed together
 * @param columns null evaluates the flow as one fragment
 * @param checksIntegers whether the flow fails at a large int64, which releases before 0.6.0
 *     rounded
 */
public record FlowDescriptor(
    ContentHash flowId,
    byte[] definition,
    int kernelVersion,
    ContentHash inputKey,
    CostEstimate cost,
    @Nullable ColumnChoice columns,
    boolean checksIntegers) {
  /** Two blocks, so that many lookbacks lie in their task's stripe. */
  private static final int STRIPE_WINDOW_COUNT = 256;

  public FlowDescriptor(
      ContentHash flowId,
      byte[] definition,
      int kernelVersion,
      ContentHash inputKey,
      CostEstimate cost) {
    this(flowId, definition, kernelVersion, inputKey, cost, null, false);
  }

  public FlowDescriptor withCost(CostEstimate newCost) {
    return new FlowDescriptor(
        flowId, definition, kernelVersion, inputKey, newCost, columns, checksIntegers);
  }

  public FlowDescriptor withDefinition(byte[] newDefinition) {
    return new FlowDescriptor(
        flowId, newDefinition, kernelVersion, inputKey, cost, columns, checksIntegers);
  }

  /**
   * Returns the key by which the tasks and the shared columns around {@code window} get a worker.
   */
  public long computePlacementKey(long window) {
    return inputKey.toLong() + HashCommon.murmurHash3(Math.floorDiv(window, STRIPE_WINDOW_COUNT));
  }
}
