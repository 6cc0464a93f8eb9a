package io.fenceline.client.results;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One published window, possibly without rows.
 *
 * @param keys the rows' keys, ascending
 * @param values each output's value for each key; a null value is NaN in Java and null in JSON
 * @param source in a subscription to an alias, the flow version that published the window
 */
public record ResultWindow(
    Instant windowEnd,
    Instant asOf,
    ContentHash contentHash,
    int rowCount,
    List<String> keys,
    Map<String, double[]> values,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String source) {}
