package io.fenceline.gateway.results;

import io.fenceline.cluster.Batcher;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.GateBatch.ReadyPage;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for the next windows of many live subscribers with one long poll for each shard, and reads
 * the windows that are published together with one request. Thread-safe.
 */
final class StreamPoller {
  /** Subscribers arrive as they finish a step's windows, and have this long to join a poll. */
  private static final Duration JOIN_DELAY = Duration.ofMillis(250);

  /** Subscribers whose windows are overdue wait only while others keep arriving. */
  private static final Duration LATE_JOIN_GAP = Duration.ofMillis(2);

  private static final Duration LATE_JOIN_DELAY = Duration.ofMillis(20);

  /** A subscriber that is further behind gets large pages, and reads them itself. */
  private static final Duration MAX_LAG = Duration.ofSeconds(8);

  private static final Logger LOGGER = LoggerFactory.getLogger(StreamPoller.class);
  private static final int MAX_READ_COUNT = 1_000;

  /** {@code page} becomes empty if the subscriber should ask the gate itself. */
  private record Waiter(ReadRun read, CompletableFuture<Optional<RunPage>> page) {}

  /**
   * Virtual threads are not preempted, so a window could wait for those of downloads and sweeps.
   */
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("stream-poll").factory());

  private final GateClient gate;
  private final ResultFetcher fetcher;
  private final NodeContext node;
  private final Batcher<GroupId, Waiter> earlyBatcher = new Batcher<>(JOIN_DELAY);
  private final Batcher<GroupId, Waiter> lateBatcher =
      new Batcher<>(LATE_JOIN_GAP, LATE_JOIN_DELAY);

  StreamPoller(GateClient gate, ResultFetcher fetcher, NodeContext node) {
    this.node = node;
    this.gate = gate;
    this.fetcher = fetcher;
  }

  /** Tells whether a subscriber whose next window has {@code asOfTime} should share a poll. */
  static boolean canJoinPoll(long asOfTime) {
    return asOfTime > TimeSource.SYSTEM.getWallNanos() - MAX_LAG.toNanos();
  }

  /** Returns the answer to {@code read}, or nothing if its wait ended first or the poll failed. */
  Optional<RunPage> awaitPage(ReadRun read, long asOfTime) {
    // A stream publishes only after an as-of time, so until then a later poll costs no lag.
    Batcher<GroupId, Waiter> batcher =
        asOfTime > TimeSource.SYSTEM.getWallNanos() + 2 * JOIN_DELAY.toNanos()
            ? earlyBatcher
            : lateBatcher;
    var waiter = new Waiter(read, new CompletableFuture<>());
    List<Waiter> batch =
        batcher.joinBatch(read.groupId(), waiter, waiters -> waiters.size() >= MAX_READ_COUNT);
    if (!batch.isEmpty()) {
      threads.execute(() -> pollRuns(batch, read.waitMillis()));
    }
    return Futures.await(waiter.page());
  }

  /** Records the time since the commits of the windows that a live subscriber has been sent. */
  void recordDelivery(List<Publication> publications) {
    long now = node.getTimeSource().getWallNanos();
    publications.stream()
        .map(Publication::provenance)
        .filter(Objects::nonNull)
        .forEach(provenance ->
            node.getMetrics()
                .getHistogram("live_delivery")
                .recordWait(now - provenance.commitTime()));
  }

  private void pollRuns(List<Waiter> batch, long waitMillis) {
    long deadlineNanos = System.nanoTime() + waitMillis * Times.MILLISECOND;
    List<Waiter> waiters = new ArrayList<>(batch);
    try {
      while (!waiters.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
        List<ReadyPage> pages =
            gate.readRuns(
                waiters.stream().map(Waiter::read).toList(),
                Duration.ofNanos(deadlineNanos - System.nanoTime()));
        if (pages.isEmpty()) {
          return;
        }
        Map<Waiter, RunPage> answers = new LinkedHashMap<>();
        pages.forEach(ready -> answers.put(waiters.get(ready.index()), ready.page()));
        threads.execute(() -> deliverPages(answers));
        waiters.removeIf(answers::containsKey);
      }
    } catch (FencelineException e) {
      LOGGER.info("The poll for {} subscribers failed: {}", waiters.size(), e.getMessage());
    } finally {
      waiters.forEach(waiter -> waiter.page().complete(Optional.empty()));
    }
  }

  private void deliverPages(Map<Waiter, RunPage> answers) {
    try {
      fetcher.prefetchWindows(answers.values().stream().map(RunPage::publications).toList());
    } catch (FencelineException e) {
      LOGGER.info("{} subscribers read separately: {}", answers.size(), e.getMessage());
    } finally {
      answers.forEach((waiter, page) -> waiter.page().complete(Optional.of(page)));
    }
  }
}
