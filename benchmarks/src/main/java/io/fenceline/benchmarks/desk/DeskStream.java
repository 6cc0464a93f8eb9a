package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A live run of one-second windows, and its subscriber. Thread-safe. */
final class DeskStream {
  private final FencelineClient client;
  private final String flow;
  private final boolean isWide;
  private final TrialClock clock;
  private final NavigableMap<Instant, ContentHash> hashes = new ConcurrentSkipListMap<>();
  private final Map<Long, Double> lagsByAsOfSecond = new ConcurrentHashMap<>();
  private volatile double firstWindowSeconds = Double.POSITIVE_INFINITY;
  private volatile @Nullable String runId;
  private volatile @Nullable String error;

  DeskStream(FencelineClient client, String flow, boolean isWide, TrialClock clock) {
    this.client = client;
    this.flow = flow;
    this.isWide = isWide;
    this.clock = clock;
  }

  boolean isWide() {
    return isWide;
  }

  /** Returns the time from the submission to the first window. */
  double getFirstWindowSeconds() {
    return firstWindowSeconds;
  }

  /**
   * Returns the lag of the window whose as-of time is {@code second}; infinite if it is missing.
   */
  double getLagSeconds(long second) {
    return lagsByAsOfSecond.getOrDefault(second, Double.POSITIVE_INFINITY);
  }

  Optional<String> findError() {
    return Optional.ofNullable(error);
  }

  /** Starts the run, and receives its windows until it ends. */
  void followRun() {
    double startSecond = clock.getSecond();
    try {
      String id = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
      runId = id;
      try (Subscription subscription =
          new Subscription(client.getConnection(), ResultApi.SubscribeRequest.of(id))) {
        subscription.forEachRemaining(window -> recordWindow(window, startSecond));
      }
    } catch (RuntimeException e) {
      error = e.toString();
    }
  }

  void stopRun() {
    String id = runId;
    try {
      if (id != null) {
        client.stopStream(id);
      }
    } catch (RuntimeException e) {
      error = findError().orElse(e.toString());
    }
  }

  /** Throws unless a batch run over the recording gives the hashes of all received windows. */
  int verifyWindows(ContentHash snapshotId) {
    Map<Instant, ContentHash> received = Map.copyOf(hashes);
    Run run =
        client.runFlow(
            RunRequest.builder(flow)
                .setRecompute(true)
                .setSnapshotId(snapshotId)
                .setFrom(hashes.firstKey().minusSeconds(1))
                .setTo(hashes.lastKey())
                .build());
    if (run.computedWindowCount() < received.size()
        || !client.readHashes(run.runId()).equals(received)) {
      throw new IllegalStateException(
          "Run %s differs from the windows of stream %s".formatted(run.runId(), runId));
    }
    return received.size();
  }

  private void recordWindow(ResultWindow window, double startSecond) {
    double now = clock.getSecond();
    if (hashes.isEmpty()) {
      firstWindowSeconds = now - startSecond;
    } else if (!window.windowEnd().equals(hashes.lastKey().plusSeconds(1))) {
      throw new IllegalStateException(
          "Run %s delivered %s after %s".formatted(runId, window.windowEnd(), hashes.lastKey()));
    }
    double asOfSecond = clock.toSecond(Times.toNanos(window.asOf()));
    hashes.put(window.windowEnd(), window.contentHash());
    lagsByAsOfSecond.put(Math.round(asOfSecond), now - asOfSecond);
  }
}
