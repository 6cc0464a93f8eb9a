package io.fenceline.benchmarks.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.Empty;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.WaitSeries;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The cluster's histograms of waits over the measurement. It scrapes them as Prometheus would, so a
 * killed node's waits count up to its last scrape. Not thread-safe.
 */
final class WaitReport {
  private static final int SCRAPE_INTERVAL_SECONDS = 5;
  private static final List<String> SUMMARY_NAMES =
      List.of("live_window", "feed_batch", "short_write");
  private static final Pattern SAMPLE =
      Pattern.compile(
          "fenceline_(\\w+)_seconds_(?:bucket|sum)\\{node=\"(.*?)\",phase=\"(\\w+)\",role=\"\\w+\"(?:,le=\"(.*?)\")?} (\\S+)");

  private record SeriesKey(String name, String phase, String node) {}

  /** {@code counts} are cumulative, by upper bound. */
  private static final class Series {
    final NavigableMap<Double, Double> counts = new TreeMap<>();
    double sumSeconds;

    double getCount() {
      return counts.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    }

    void addSeries(Series other, int sign) {
      other.counts.forEach((bound, count) -> counts.merge(bound, sign * count, Double::sum));
      sumSeconds += sign * other.sumSeconds;
    }

    /** Returns the least bound that at most 1% of {@code waitCount} waits exceed in this phase. */
    String formatP99(double waitCount) {
      double bound =
          counts.entrySet().stream()
              .filter(entry -> getCount() - entry.getValue() <= 0.01 * waitCount)
              .findFirst()
              .orElseThrow()
              .getKey();
      return Double.isFinite(bound)
          ? "<%.0f".formatted(bound * 1e3)
          : ">%.0f".formatted(counts.lowerKey(bound) * 1e3);
    }
  }

  private final Map<SeriesKey, Series> lastSeries = new HashMap<>();
  private final Map<String, Map<String, Series>> increasesByName = new TreeMap<>();

  /** Blocks until the end of the measurement. */
  static WaitReport observeTrial(FencelineClient client, TrialClock clock, int durationSeconds) {
    var report = new WaitReport();
    clock.waitUntil(0);
    report.lastSeries.putAll(scrapeSeries(client));
    for (int second = 0; second < durationSeconds; ) {
      second = Math.min(durationSeconds, second + SCRAPE_INTERVAL_SECONDS);
      clock.waitUntil(second);
      scrapeSeries(client).forEach(report::addIncrease);
    }
    return report;
  }

  List<String> formatDetails() {
    List<String> lines = new ArrayList<>();
    increasesByName.forEach((name, phases) -> {
      double count = getTotal(name).getCount();
      if (count > 0) {
        lines.add("Mean of %.0f %s, ms: %s".formatted(count, name, formatMean(name, 0)));
        lines.add(
            phases.entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue().formatP99(count))
                .collect(joining(", ", "    p99: ", "")));
      }
    });
    return lines;
  }

  List<String> formatSummary() {
    return SUMMARY_NAMES.stream()
        .filter(name -> getTotal(name).getCount() > 0)
        .map(name -> "mean ms, %s: %s".formatted(name, formatMean(name, 0.03)))
        .toList();
  }

  private Series getTotal(String name) {
    return increasesByName
        .getOrDefault(name, Map.of())
        .getOrDefault(WaitSeries.TOTAL, new Series());
  }

  private String formatMean(String name, double minShare) {
    Series total = getTotal(name);
    Map<String, Double> means = new HashMap<>();
    increasesByName
        .getOrDefault(name, Map.of())
        .forEach((phase, series) -> means.put(phase, series.sumSeconds / total.getCount()));
    means.remove(WaitSeries.TOTAL);
    return "%.0f".formatted(total.sumSeconds / total.getCount() * 1e3)
        + (means.isEmpty() ? "" : " = " + PathReport.formatPhases(means, minShare));
  }

  private void addIncrease(SeriesKey key, Series series) {
    Series increase =
        increasesByName
            .computeIfAbsent(key.name(), _ -> new TreeMap<>())
            .computeIfAbsent(key.phase(), _ -> new Series());
    increase.addSeries(series, 1);
    Series last = lastSeries.put(key, series);
    // A restarted node counts from zero.
    if (last != null
        && last.getCount() <= series.getCount()
        && last.sumSeconds <= series.sumSeconds) {
      increase.addSeries(last, -1);
    }
  }

  private static Map<SeriesKey, Series> scrapeSeries(FencelineClient client) {
    Map<SeriesKey, Series> seriesByKey = new HashMap<>();
    try (InputStream metrics =
        client.getConnection().openStream(ClusterApi.GET_METRICS, new Empty())) {
      for (MatchResult sample :
          SAMPLE.matcher(new String(metrics.readAllBytes(), UTF_8)).results().toList()) {
        Series series =
            seriesByKey.computeIfAbsent(
                new SeriesKey(sample.group(1), sample.group(3), sample.group(2)),
                _ -> new Series());
        double value = Double.parseDouble(sample.group(5));
        if (sample.group(4) == null) {
          series.sumSeconds = value;
        } else {
          series.counts.put(Double.valueOf(sample.group(4).replace("Inf", "Infinity")), value);
        }
      }
    } catch (IOException | FencelineException e) {
      System.out.println("The metrics could not be read: " + e.getMessage());
    }
    return seriesByKey;
  }
}
