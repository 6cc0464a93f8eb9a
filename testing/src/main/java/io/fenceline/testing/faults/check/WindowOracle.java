package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.ResultRow;
import io.fenceline.testing.faults.history.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Computes a window of {@link FlowSpec} from scratch, in integer arithmetic. */
final class WindowOracle {
  /** By event time and record id, each record's versions in append order. */
  private final NavigableMap<Long, SortedMap<Long, List<Version>>> records = new TreeMap<>();

  WindowOracle(List<Version> versions) {
    for (Version version : versions) {
      records
          .computeIfAbsent(version.eventTime(), _ -> new TreeMap<>())
          .computeIfAbsent(version.recordId(), _ -> new ArrayList<>())
          .add(version);
    }
  }

  List<ResultRow> computeRows(FlowSpec flow, long windowEnd) {
    SortedMap<String, Long> totals = new TreeMap<>();
    Map<String, Double> counts = new HashMap<>();
    Map<String, Double> lastValues = new HashMap<>();
    for (Version version :
        listView(
            windowEnd - flow.lookback() * flow.getBarNanos(),
            windowEnd,
            windowEnd + flow.getDelayNanos())) {
      if (!flow.readsKey(version.key())) {
        continue;
      }
      totals.merge(version.key(), version.value(), Long::sum);
      if (version.eventTime() > windowEnd - flow.getBarNanos()) {
        counts.merge(version.key(), 1.0, Double::sum);
        lastValues.put(version.key(), (double) version.value());
      }
    }
    List<ResultRow> rows = new ArrayList<>();
    totals.forEach((key, total) -> {
      long excess = total - Collections.max(totals.values()) + flow.offset();
      rows.add(
          new ResultRow(
              windowEnd,
              key,
              List.of(
                  (double) total,
                  counts.getOrDefault(key, Double.NaN),
                  lastValues.getOrDefault(key, Double.NaN),
                  (double) excess)));
    });
    return rows;
  }

  /** Returns the records with event times in (from, to], as they were known at {@code asOfTime}. */
  private List<Version> listView(long from, long to, long asOfTime) {
    return records.subMap(from, false, to, true).values().stream()
        .flatMap(recordsById -> recordsById.values().stream())
        .flatMap(versions ->
            versions.reversed().stream()
                .filter(version -> version.knownTime() <= asOfTime)
                .limit(1))
        .filter(version -> !version.deleted())
        .toList();
  }
}
