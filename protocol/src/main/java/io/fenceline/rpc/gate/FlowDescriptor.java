package io.fenceline.rpc.gate;

import io.fenceline.core.ContentHash;

/**
 * A flow as the gate sees it.
 *
 * @param definition what a worker needs to rebuild the plan; opaque to the gate
 * @param kernelVersion only workers with this version of the numeric kernels get its tasks
 * @param inputKey equal for flows that share input work, such as a hash of their datasets and
 *     schedule; such flows are placed together
 */
public record FlowDescriptor(
    ContentHash flowId,
    byte[] definition,
    int kernelVersion,
    ContentHash inputKey,
    CostEstimate cost) {}
