package io.fenceline.gateway.results;

import io.fenceline.client.results.DriftReport;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the differences between published and hindsight windows. Not thread-safe. */
final class DriftAccumulator {
  private final List<ColumnTotals> columns;

  private static final class ColumnTotals {
    final String name;
    long bothNonNullCount;
    long valueChangedCount;
    long nullChangedCount;
    double differenceSum;
    double largestDifference;
    DriftReport.@Nullable ValueChange largestChange;

    ColumnTotals(String name) {
      this.name = name;
    }

    void addCell(Instant windowEnd, String key, double published, double hindsight) {
      if (Double.isNaN(published) || Double.isNaN(hindsight)) {
        nullChangedCount += Double.isNaN(published) == Double.isNaN(hindsight) ? 0 : 1;
        return;
      }
      double difference = Math.abs(published - hindsight);
      bothNonNullCount++;
      valueChangedCount += difference > 0 ? 1 : 0;
      differenceSum += difference;
      if (difference > largestDifference) {
        largestDifference = difference;
        largestChange = new DriftReport.ValueChange(windowEnd, key, published, hindsight);
      }
    }

    DriftReport.ColumnDrift toDrift() {
      return new DriftReport.ColumnDrift(
          name,
          bothNonNullCount + nullChangedCount,
          valueChangedCount + nullChangedCount,
          nullChangedCount,
          differenceSum / Math.max(1, bothNonNullCount),
          largestChange);
    }
  }

  DriftAccumulator(List<String> columnNames) {
    columns = columnNames.stream().map(ColumnTotals::new).toList();
  }

  /** Joins the rows by key. A row that one side lacks is null there. */
  void addWindow(WindowResult published, WindowResult hindsight) {
    Instant windowEnd = Times.toInstant(published.windowEnd());
    var keys = new LinkedHashSet<>(published.keys().toList());
    keys.addAll(hindsight.keys().toList());
    for (String key : keys) {
      int publishedRow = KeySelector.findRow(published, key);
      int hindsightRow = KeySelector.findRow(hindsight, key);
      for (int column = 0; column < columns.size(); column++) {
        columns
            .get(column)
            .addCell(
                windowEnd,
                key,
                getValue(published, column, publishedRow),
                getValue(hindsight, column, hindsightRow));
      }
    }
  }

  List<DriftReport.ColumnDrift> listColumnDrifts() {
    return columns.stream().map(ColumnTotals::toDrift).toList();
  }

  private static double getValue(WindowResult window, int column, int row) {
    return row < 0 ? Double.NaN : window.columns()[column][row];
  }
}
