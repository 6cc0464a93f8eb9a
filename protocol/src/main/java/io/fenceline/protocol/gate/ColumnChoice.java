package io.fenceline.protocol.gate;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How workers cut a flow into fragments. It affects only time and memory.
 *
 * @param keyCount an estimate of the number of keys
 * @param sharedNodeIds the nodes of the plan that are worth sharing with other flows
 * @param jointParameters for each run of a sweep that is evaluated together with this one, and for
 *     this one, the values of the swept parameters. {@code sharedNodeIds} are then those of their
 *     joint plan. Null for a run that is evaluated by itself
 * @param jointWorkNanos the estimated CPU time of all joint columns of that sweep, or 0
 */
public record ColumnChoice(
    long keyCount,
    List<Integer> sharedNodeIds,
    @Nullable List<Map<String, Double>> jointParameters,
    long jointWorkNanos) {
  public ColumnChoice(long keyCount, List<Integer> sharedNodeIds) {
    this(keyCount, sharedNodeIds, null, 0);
  }

  public boolean isJoint() {
    return jointParameters != null;
  }
}
