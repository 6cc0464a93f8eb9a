package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;

/**
 * The runs that one request has submitted. Only the scheduler's estimate of a user's queue time
 * reads it.
 *
 * @param cost unused. Releases up to 0.3.0 logged the cost of evaluating all runs together
 */
public record RunGroup(ContentHash groupId, int runCount, CostEstimate cost) {
  public RunGroup(ContentHash groupId, int runCount) {
    this(groupId, runCount, new CostEstimate(0, 0, 0));
  }
}
