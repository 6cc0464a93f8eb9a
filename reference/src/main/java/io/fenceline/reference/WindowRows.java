package io.fenceline.reference;

import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;

/** One window's result: a row of output values by key, in key order. NaN is null. */
public record WindowRows(
    long windowEnd, long asOfTime, List<String> columns, SequencedMap<String, double[]> rows) {
  public static WindowRows fromResult(WindowResult result) {
    SequencedMap<String, double[]> rows = new LinkedHashMap<>();
    for (String key : result.keys().toList()) {
      int row = rows.size();
      rows.put(key, Arrays.stream(result.columns()).mapToDouble(column -> column[row]).toArray());
    }
    return new WindowRows(result.windowEnd(), result.asOfTime(), result.columnNames(), rows);
  }

  /**
   * Describes the first difference of {@code actual} from these expected rows. Nulls must be equal,
   * and numbers must agree within 1e-9 + 1e-7 * |expected|.
   */
  public Optional<String> findDifference(WindowRows actual) {
    if (!formatShape().equals(actual.formatShape())) {
      return Optional.of("expected %s, but was %s".formatted(formatShape(), actual.formatShape()));
    }
    for (var row : rows.entrySet()) {
      double[] actualRow = Objects.requireNonNull(actual.rows.get(row.getKey()));
      for (int column = 0; column < columns.size(); column++) {
        if (!isClose(row.getValue()[column], actualRow[column])) {
          return Optional.of(
              "window_end=%s, key=%s, column=%s: expected %s, but was %s"
                  .formatted(
                      Times.format(windowEnd),
                      row.getKey(),
                      columns.get(column),
                      row.getValue()[column],
                      actualRow[column]));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isClose(double expected, double actual) {
    return Double.isNaN(expected)
        ? Double.isNaN(actual)
        : Math.abs(actual - expected) <= 1e-9 + 1e-7 * Math.abs(expected);
  }

  private String formatShape() {
    return "window_end=%s, as_of=%s, columns=%s, keys=%s"
        .formatted(Times.format(windowEnd), Times.format(asOfTime), columns, rows.keySet());
  }
}
