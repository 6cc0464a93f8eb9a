package io.fenceline.protocol.gate;

import java.util.List;

/**
 * How workers cut a flow into fragments. It affects only time and memory.
 *
 * @param keyCount an estimate of the number of keys
 * @param sharedNodeIds the nodes of the plan that are worth sharing with other flows
 */
public record ColumnChoice(long keyCount, List<Integer> sharedNodeIds) {}
