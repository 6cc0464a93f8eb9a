package io.fenceline.benchmarks.desk;

import static java.util.Objects.requireNonNull;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells when half, 90% and all of a submission's tasks had ended, as the mean of each class. */
final class TaskTailReport {
  private TaskTailReport() {}

  static List<String> formatTails(FencelineClient client, List<Outcome> outcomes) {
    List<String> lines = new ArrayList<>();
    for (LoadClass loadClass : LoadClass.values()) {
      List<double[]> endTimes =
          outcomes.stream()
              .filter(each -> each.submission().loadClass() == loadClass && each.error() == null)
              .map(outcome -> readEndSeconds(client, outcome.runs()))
              .filter(seconds -> seconds.length > 0)
              .toList();
      if (!endTimes.isEmpty()) {
        lines.add(
            "Task ends of %s, s: 50%% %.2f, 90%% %.2f, last %.2f, of %.1f"
                .formatted(
                    loadClass,
                    computeMean(endTimes, 50),
                    computeMean(endTimes, 90),
                    computeMean(endTimes, 100),
                    endTimes.stream().mapToInt(seconds -> seconds.length).average().orElseThrow()));
      }
    }
    return lines;
  }

  private static double[] readEndSeconds(FencelineClient client, List<Run> runs) {
    Instant start = runs.stream().map(Run::submitTime).min(Comparator.naturalOrder()).orElseThrow();
    return runs.stream()
        .flatMap(run -> client.listAttempts(run.runId()).stream())
        .filter(attempt -> attempt.outcome().equals("completed"))
        .mapToDouble(
            attempt -> Duration.between(start, requireNonNull(attempt.endTime())).toNanos() / 1e9)
        .sorted()
        .toArray();
  }

  private static double computeMean(List<double[]> endTimes, int percent) {
    return endTimes.stream()
        .mapToDouble(seconds -> LatencyLog.getPercentile(seconds, percent))
        .average()
        .orElseThrow();
  }
}
