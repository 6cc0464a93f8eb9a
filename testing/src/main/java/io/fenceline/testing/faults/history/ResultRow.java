package io.fenceline.testing.faults.history;

import java.util.List;

/** One published row of a {@link FlowSpec}. A null output is NaN. */
public record ResultRow(long windowEnd, String key, List<Double> values) {
  public static final List<String> COLUMNS =
      List.of("total", "record_count", "last_value", "excess");
}
