package io.fenceline.rpc.gate;

import io.fenceline.core.NodeId;

/**
 * The commit that published {@code windows}.
 *
 * @param commitTime the wall time of its log entry
 */
public record Provenance(
    WindowRange windows,
    RunId runId,
    InputState inputs,
    NodeId workerId,
    long fenceToken,
    long commitTime) {}
