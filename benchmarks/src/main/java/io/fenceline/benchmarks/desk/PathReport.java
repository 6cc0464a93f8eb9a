package io.fenceline.benchmarks.desk;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The critical paths of a trial's runs, which it reads after the measurement. The client's own
 * times replace the ends of the cluster's path, so that the phases add up to the measured wait. The
 * extra phase {@code reply} lasts from the last commit until the client begins to download.
 */
final class PathReport {
  private static final int SLOW_INTERACTIVE_COUNT = 8;

  private record TracedRun(Outcome outcome, Map<String, Double> phaseSeconds) {}

  /** Slowest first. */
  private final List<TracedRun> runs;

  private final List<Map<String, Double>> sweepMemberPaths;

  PathReport(FencelineClient client, TrialClock clock, List<Outcome> outcomes) {
    runs =
        outcomes.stream()
            .filter(outcome -> outcome.error() == null)
            .sorted(Comparator.comparingDouble(Outcome::seconds).reversed())
            .map(outcome -> new TracedRun(outcome, readPath(client, clock, outcome)))
            .toList();
    sweepMemberPaths =
        selectRuns(LoadClass.SWEEP).stream()
            .flatMap(sweep -> sweep.outcome().runs().stream())
            .map(run -> readClusterPath(client, run))
            .toList();
  }

  /** Returns the paths of each class's slowest runs, and its mean path. */
  List<String> formatDetails() {
    List<String> lines = new ArrayList<>();
    for (LoadClass loadClass : LoadClass.values()) {
      List<TracedRun> selected = selectRuns(loadClass);
      selected.stream()
          .limit(loadClass == LoadClass.INTERACTIVE ? SLOW_INTERACTIVE_COUNT : 2)
          .forEach(run -> lines.add(describeRun(run)));
    }
    for (LoadClass loadClass : LoadClass.values()) {
      if (!selectRuns(loadClass).isEmpty()) {
        lines.add(
            "Mean %s path, ms: %s".formatted(loadClass, formatMean(selectRuns(loadClass), 0)));
      }
    }
    List<TracedRun> interactive = selectRuns(LoadClass.INTERACTIVE);
    if (!interactive.isEmpty()) {
      lines.add(
          "Mean path of the slowest 1% of interactive runs, ms: "
              + formatMean(interactive.subList(0, Math.ceilDiv(interactive.size(), 100)), 0));
    }
    if (!sweepMemberPaths.isEmpty()) {
      lines.add("Mean path of a sweep's run, ms: " + formatMeanPath(sweepMemberPaths, 0));
    }
    return lines;
  }

  List<String> formatSummary() {
    List<TracedRun> interactive = selectRuns(LoadClass.INTERACTIVE);
    int count = interactive.size();
    List<String> lines = new ArrayList<>();
    if (count > 0) {
      lines.add(
          "path ms, slowest 5%: "
              + formatMean(interactive.subList(0, Math.ceilDiv(count, 20)), 0.03));
      lines.add(
          "path ms, middle half: "
              + formatMean(interactive.subList(count / 4, count - count / 4), 0.03));
    }
    return lines;
  }

  /** Formats milliseconds, largest first, without the phases below {@code minShare} of the sum. */
  static String formatPhases(Map<String, Double> phaseSeconds, double minShare) {
    double minSeconds = minShare * sumSeconds(phaseSeconds);
    return phaseSeconds.entrySet().stream()
        .filter(entry -> entry.getValue() >= Math.max(minSeconds, 0.0005))
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(entry -> "%s %.0f".formatted(entry.getKey(), entry.getValue() * 1e3))
        .collect(joining(", "));
  }

  /** A sweep has the path of its last run to end, and all the time after that is its download. */
  private static Map<String, Double> readPath(
      FencelineClient client, TrialClock clock, Outcome outcome) {
    Run run = Collections.max(outcome.runs(), Comparator.comparing(Run::finishTime));
    Map<String, Double> seconds = readClusterPath(client, run);
    seconds.put(
        "submission", clock.toSecond(Times.toNanos(run.submitTime())) - outcome.dueSecond());
    seconds.put("download", outcome.readSeconds());
    // The submission's reply can come after the run's end.
    double untilDownloadSeconds = sumSeconds(seconds) - outcome.readSeconds();
    seconds.merge(
        "submission", Math.max(0, outcome.submitSeconds() - untilDownloadSeconds), Double::sum);
    seconds.merge(
        outcome.runs().size() > 1 ? "download" : "reply",
        outcome.seconds() - sumSeconds(seconds),
        Double::sum);
    return seconds;
  }

  private static Map<String, Double> readClusterPath(FencelineClient client, Run run) {
    Map<String, Double> seconds = new HashMap<>();
    try {
      client
          .getCriticalPath(run.runId())
          .phaseMillis()
          .forEach((phase, millis) -> seconds.put(phase, millis / 1e3));
    } catch (FencelineException _) {
      // Release 0.5.0 has no paths.
      seconds.put(
          "unknown",
          Duration.between(run.submitTime(), requireNonNull(run.finishTime())).toNanos() / 1e9);
    }
    return seconds;
  }

  private List<TracedRun> selectRuns(LoadClass loadClass) {
    return runs.stream()
        .filter(run -> run.outcome().submission().loadClass() == loadClass)
        .toList();
  }

  private static double sumSeconds(Map<String, Double> phaseSeconds) {
    return phaseSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static String formatMean(List<TracedRun> runs, double minShare) {
    return formatMeanPath(runs.stream().map(TracedRun::phaseSeconds).toList(), minShare);
  }

  private static String formatMeanPath(List<Map<String, Double>> paths, double minShare) {
    Map<String, Double> means = new HashMap<>();
    paths.forEach(path ->
        path.forEach((phase, seconds) -> means.merge(phase, seconds / paths.size(), Double::sum)));
    return "%.0f = %s".formatted(sumSeconds(means) * 1e3, formatPhases(means, minShare));
  }

  private static String describeRun(TracedRun traced) {
    Outcome outcome = traced.outcome();
    GeneratedRun run = outcome.submission();
    return "Slow %s run %s at %.1f s, ms: %s%n    %d sessions, %.0f MB, %s, %s"
        .formatted(
            run.loadClass(),
            outcome.runs().getLast().runId(),
            outcome.dueSecond(),
            formatMean(List.of(traced), 0),
            run.sessionCount(),
            outcome.byteCount() / 1e6,
            new TreeMap<>(run.params()),
            run.flow()
                .text()
                .lines()
                .filter(line -> line.matches("(output|let (position|range|trend|features)) .*"))
                .collect(joining("; ")));
  }
}
