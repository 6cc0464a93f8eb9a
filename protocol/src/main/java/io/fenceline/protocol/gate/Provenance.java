package io.fenceline.protocol.gate;

import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;

/**
 * The commit of one result blob.
 *
 * @param windows all windows in the blob, including any that already had a version
 * @param commitTime the wall time of its log entry
 */
public record Provenance(
    WindowRange windows,
    RunId runId,
    InputState inputs,
    NodeId workerId,
    long fenceToken,
    long commitTime) {
  public Provenance withWindows(WindowRange newWindows) {
    return new Provenance(newWindows, runId, inputs, workerId, fenceToken, commitTime);
  }
}
