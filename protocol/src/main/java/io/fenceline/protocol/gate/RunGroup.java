package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;

/**
 * Batch runs of one sweep that share enough expressions to be evaluated together. It decides
 * placement, never results: each run keeps its own tasks, leases and commits.
 *
 * @param cost the cost of evaluating all of them together
 */
public record RunGroup(ContentHash groupId, int runCount, CostEstimate cost) {}
