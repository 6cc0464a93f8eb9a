package io.fenceline.client.results;

import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * One published window, possibly without rows.
 *
 * @param keys the rows' keys, ascending
 * @param values each output's value for each key; a null value is NaN in Java and null in JSON
 */
public record ResultWindow(
    Instant windowEnd,
    Instant asOf,
    ContentHash contentHash,
    int rowCount,
    List<String> keys,
    Map<String, double[]> values) {}
