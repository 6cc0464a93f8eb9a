package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.reference.TestCatalog;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A finished run.
 *
 * @param dueSecond when it was due, from the end of the warm-up
 * @param seconds from then until its last window was read; infinite if it failed
 * @param published null if it failed
 */
record RunOutcome(
    DeskRun run,
    double dueSecond,
    double seconds,
    @Nullable Run published,
    List<TaskAttempt> attempts) {
  long countLostLeases() {
    return attempts.stream()
        .filter(attempt -> attempt.outcome().matches("expired|revoked"))
        .count();
  }

  /** Returns the time from submission to the first lease, by the cluster's clock. */
  double getQueueSeconds() {
    return attempts.stream()
        .mapToDouble(attempt ->
            subtractTimes(attempt.startTime(), Objects.requireNonNull(published).submitTime()))
        .min()
        .orElse(0);
  }

  /** Returns the time from submission to the last commit, by the cluster's clock. */
  double getPublicationSeconds() {
    return published == null
        ? seconds
        : subtractTimes(published.finishTime(), published.submitTime());
  }

  /** Returns the sum of the durations of its leases. */
  double getSlotSeconds() {
    return attempts.stream()
        .mapToDouble(attempt -> subtractTimes(attempt.endTime(), attempt.startTime()))
        .sum();
  }

  /** Describes where its time went. The times of attempts count from the submission. */
  String formatTimeline() {
    Instant submitTime = published == null ? null : published.submitTime();
    return "%.2f s, due at %.1f s, %d sessions%s, published after %.2f s by %d attempts; the longest: %s"
        .formatted(
            seconds,
            dueSecond,
            run.sessionCount(),
            run.isPerKey() ? " per instrument" : "",
            getPublicationSeconds(),
            attempts.size(),
            attempts.stream()
                .sorted(
                    Comparator.comparingDouble(
                        attempt -> subtractTimes(attempt.startTime(), attempt.endTime())))
                .limit(4)
                .map(attempt ->
                    "%s %.2f-%.2f %s"
                        .formatted(
                            attempt.workerId(),
                            subtractTimes(attempt.startTime(), submitTime),
                            subtractTimes(attempt.endTime(), submitTime),
                            attempt.detail())
                        .strip())
                .toList());
  }

  private static double subtractTimes(@Nullable Instant end, @Nullable Instant start) {
    return start == null || end == null ? 0 : Duration.between(start, end).toNanos() / 1e9;
  }

  /** Compares the last window with the reference evaluator. */
  void verifyLastWindow(FencelineClient client, DeskHistory history) {
    Run finished = Objects.requireNonNull(published);
    TestCatalog catalog = history.createCatalog(run.lastSession(), run.kind().isDaily());
    Plan plan = FlowCompiler.compile(FlowSource.of(run.flow()), finished.params(), catalog).plan();
    Instant end = DeskHistory.getClose(run.lastSession());
    try (Subscription windows = client.readWindows(finished.runId(), end.minusSeconds(1), end)) {
      ReferenceCheck.verifyWindow(plan, catalog.datasets(), windows.next(), _ -> true);
    }
  }
}
