package io.fenceline.client.runs;

import java.util.List;
import java.util.Map;

/**
 * Where the wait for a run went: the chain of waits and attempts that determined its end.
 *
 * @param totalMillis the sum of the phases, from the request's arrival until the last commit, and
 *     the first download if there was one
 * @param phaseMillis the phases that took any time, in their usual order
 * @param fenceTokens those of the attempts on the path, earliest first
 */
public record CriticalPath(
    double totalMillis, Map<String, Double> phaseMillis, List<Long> fenceTokens) {}
