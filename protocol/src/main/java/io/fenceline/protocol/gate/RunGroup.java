package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;

/**
 * The runs of a sweep that releases up to 0.3.0 evaluated together. It is only read from their logs
 * and state, and has no effect.
 *
 * @param cost the cost of evaluating all of them together
 */
public record RunGroup(ContentHash groupId, int runCount, CostEstimate cost) {}
