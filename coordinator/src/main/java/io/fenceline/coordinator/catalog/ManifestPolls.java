package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.GetBatchInterval;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The leader's pending {@link ReadManifest} long polls, and the clock entries that they need.
 * Waiters for one frontier share one entry. Guarded by the group's lock.
 */
final class ManifestPolls implements GroupListener<CatalogMachine> {
  private static final int MAX_POLL_COUNT = 100_000;

  /** Exceeds the time between the polls of a partition's host. */
  private static final Duration POLL_RETENTION = Duration.ofSeconds(10);

  private record AwaitedTimes(String datasetName, boolean areAligned) {}

  private record Poll(
      ReadManifest request, CompletableFuture<Manifest> reply, long deadlineNanos) {}

  private final ReplicatedGroup<CatalogEntry, CatalogMachine> group;
  private final ScheduledExecutorService timer;
  private final ManifestReplies largeReplies = new ManifestReplies();
  private final List<Poll> polls = new ArrayList<>();
  private final Set<Long> scheduledFrontiers = new HashSet<>();

  /** The as-of times that streams have recently awaited. */
  private final Cache<AwaitedTimes, Boolean> awaitedTimes =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(POLL_RETENTION).build();

  ManifestPolls(
      ReplicatedGroup<CatalogEntry, CatalogMachine> group, ScheduledExecutorService timer) {
    this.group = group;
    this.timer = timer;
  }

  /**
   * Answers from the applied state where that has what the caller waits for. It is a committed
   * prefix, so the answer is right even on a deposed leader.
   */
  CompletableFuture<Manifest> readManifest(ReadManifest request) {
    return group.readLocal((machine, now) -> {
      DatasetTable datasets = machine.getDatasetTable();
      if (request.waitMillis() > 0
          && group.isLeader()
          && datasets.hasGeneration(request.datasetId())) {
        if (request.wakesOnAppend() && request.minFrontier() < Long.MAX_VALUE) {
          String name = datasets.getGeneration(request.datasetId()).name();
          awaitedTimes.put(
              new AwaitedTimes(name, GetBatchInterval.isAligned(request.minFrontier())), true);
        }
        if (isSatisfied(request, datasets)) {
          return CompletableFuture.completedFuture(largeReplies.readManifest(machine, request));
        }
        if (datasets.getGeneration(request.datasetId()).isLive()) {
          return addPoll(request, now);
        }
      }
      return group
          .read((current, _) -> largeReplies.readManifest(current, request))
          .thenCompose(ManifestPolls::leaveRaftThread);
    });
  }

  CompletableFuture<Integer> getBatchInterval(GetBatchInterval request) {
    return group.read((_, _) ->
        awaitedTimes.getIfPresent(new AwaitedTimes(request.dataset(), true)) != null
                && awaitedTimes.getIfPresent(new AwaitedTimes(request.dataset(), false)) == null
            ? GetBatchInterval.ALIGNED_MILLIS
            : 0);
  }

  @Override
  public void onEntriesApplied(CatalogMachine machine, LogTime now) {
    completePolls(machine, now);
  }

  @Override
  public void onLeadershipLost() {
    var failure = new FencelineException(ErrorCode.NOT_LEADER, "The catalog's leader changed");
    polls.forEach(poll -> poll.reply().completeExceptionally(failure));
    polls.clear();
  }

  /** Answers the polls that are satisfied or have timed out. */
  void completePolls(CatalogMachine machine, LogTime now) {
    DatasetTable datasets = machine.getDatasetTable();
    Predicate<Poll> isDue =
        poll ->
            now.elapsedNanos() >= poll.deadlineNanos()
                || isSatisfied(poll.request(), datasets)
                || !datasets.getGeneration(poll.request().datasetId()).isLive();
    List<Poll> duePolls = polls.stream().filter(isDue).toList();
    polls.removeIf(isDue);
    Map<ReadManifest, Manifest> pages = new HashMap<>();
    for (Poll poll : duePolls) {
      ReadManifest request = poll.request();
      Manifest page = pages.computeIfAbsent(request.withoutWait(), machine::readManifest);
      // Encoding a thousand replies must not delay the next entry.
      poll.reply().completeAsync(() -> page, Thread::startVirtualThread);
    }
  }

  /**
   * A read completes on the thread that receives Raft's replies, which must not encode a large
   * page.
   */
  private static CompletableFuture<Manifest> leaveRaftThread(Manifest page) {
    return page.segments().size() < ManifestReplies.MIN_LARGE_SEGMENT_COUNT
        ? CompletableFuture.completedFuture(page)
        : CompletableFuture.supplyAsync(() -> page, Thread::startVirtualThread);
  }

  private CompletableFuture<Manifest> addPoll(ReadManifest request, LogTime now) {
    if (polls.size() >= MAX_POLL_COUNT) {
      throw new FencelineException(
          ErrorCode.OVERLOADED, "The catalog has %d pending polls".formatted(polls.size()));
    }
    long waitNanos = request.waitMillis() * Times.MILLISECOND;
    var poll = new Poll(request, new CompletableFuture<>(), now.elapsedNanos() + waitNanos);
    polls.add(poll);
    if (request.minFrontier() <= now.wallNanos() + waitNanos
        && scheduledFrontiers.add(request.minFrontier())) {
      logTickAt(request.minFrontier(), now);
    }
    return poll.reply();
  }

  private Future<?> logTickAt(long frontier, LogTime now) {
    if (now.wallNanos() < frontier) {
      return timer.schedule(
          () -> group.readLocal((_, later) -> logTickAt(frontier, later)),
          frontier - now.wallNanos(),
          TimeUnit.NANOSECONDS);
    }
    // The frontier stays scheduled while its entry is in flight, so that late waiters share it.
    return group
        .propose(new CatalogEntry.ClockTick())
        .whenComplete((_, _) -> group.readLocal((_, _) -> scheduledFrontiers.remove(frontier)));
  }

  private static boolean isSatisfied(ReadManifest request, DatasetTable datasets) {
    Dataset dataset = datasets.getGeneration(request.datasetId());
    return dataset.getFrontier(datasets.getTime()) >= request.minFrontier()
        || (request.wakesOnAppend()
            && dataset.content().statistics().rowCount() > request.fromOrdinal());
  }
}
