package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.Manifest;
import io.fenceline.rpc.catalog.Snapshot;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.worker.input.InputServices;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Gives each live stream an aggregator, shared with the streams that have its datasets, its bar
 * duration and a similar lookback. So a long lookback neither delays short ones nor fails them by
 * its size. An aggregator lives a little longer than its last stream. Thread-safe.
 */
public final class LiveInputs {
  private static final long SHORT_RETENTION = 4 * Times.MINUTE;
  private static final int RETENTION_CLASS_FACTOR = 8;
  private static final int MAX_JOIN_LAG_BARS = 32;

  /** A worker that loses its streams during a pause gets their standbys soon after it. */
  private static final Executor AFTER_LINGER_TIME =
      CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Thread::startVirtualThread);

  private record AggregatorKey(Map<ContentHash, Integer> retentionClasses, long barDuration) {}

  /** A stream's share of an aggregator. */
  public record Membership(CompletableFuture<Subscription> subscription, Runnable release)
      implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  private final InputServices inputs;
  private final ViewMemory memory;
  private final Map<AggregatorKey, SharedAggregator> aggregators = new HashMap<>();
  private final Map<SharedAggregator, Integer> memberCounts = new HashMap<>();

  public LiveInputs(InputServices inputs, ViewMemory memory) {
    this.inputs = inputs;
    this.memory = memory;
  }

  public static long findFrontier(Collection<Manifest> manifests) {
    return manifests.stream()
        .mapToLong(manifest -> manifest.dataset().frontier())
        .min()
        .orElseThrow();
  }

  /** Returns the provenance of windows that are computed from {@code manifests}. */
  public static InputState describeInputs(Collection<Manifest> manifests) {
    List<DatasetInfo> datasets =
        manifests.stream()
            .map(Manifest::dataset)
            .sorted(Comparator.comparing(DatasetInfo::name))
            .toList();
    return new InputState(
        Snapshot.computeId(datasets),
        manifests.stream().flatMap(manifest -> manifest.silentProducerIds().stream()).toList());
  }

  /** Tells whether a stream must catch up from bar blocks before it joins an aggregator. */
  public static boolean isFarBehind(Plan plan, long nextWindow, long lastSealedWindow) {
    Schedule schedule = plan.getSchedule();
    return lastSealedWindow > nextWindow
        && schedule.getLastBarOfWindow(lastSealedWindow) - schedule.getLastBarOfWindow(nextWindow)
            > Math.max(MAX_JOIN_LAG_BARS, plan.getLookbackBars());
  }

  /** Tells whether an aggregator is close to {@code firstWindow}, and holds its whole lookback. */
  public synchronized CompletableFuture<Boolean> canJoinFromMemory(Plan plan, long firstWindow) {
    SharedAggregator aggregator = aggregators.get(createKey(plan, firstWindow));
    return aggregator == null
        ? CompletableFuture.completedFuture(false)
        : aggregator.canJoinFromMemory(plan, firstWindow);
  }

  /**
   * Subscribes {@code plan}. A new aggregator, if one is needed, starts at the current frontier.
   */
  public synchronized Membership joinAggregator(Plan plan, long firstWindow) {
    AggregatorKey key = createKey(plan, firstWindow);
    SharedAggregator aggregator =
        aggregators.compute(
            key,
            (_, current) ->
                current == null || current.isClosed()
                    ? SharedAggregator.start(
                        inputs, memory, inputs.manifests().reloadManifests(plan))
                    : current);
    memberCounts.merge(aggregator, 1, Integer::sum);
    CompletableFuture<Subscription> subscription = aggregator.subscribe(plan, firstWindow);
    Runnable release =
        () -> {
          subscription.thenAccept(aggregator::unsubscribe);
          leaveAggregator(key, aggregator);
        };
    return new Membership(subscription, () -> scheduleRelease(aggregator, release));
  }

  private synchronized void scheduleRelease(SharedAggregator aggregator, Runnable release) {
    if (memberCounts.getOrDefault(aggregator, 0) == 1) {
      AFTER_LINGER_TIME.execute(release);
    } else {
      release.run();
    }
  }

  private static AggregatorKey createKey(Plan plan, long window) {
    return new AggregatorKey(classifyRetention(plan, window), plan.getSchedule().getBarDuration());
  }

  /** Classifies how long each input's records are kept: up to 4 minutes, up to 32, and so on. */
  private static Map<ContentHash, Integer> classifyRetention(Plan plan, long window) {
    Map<ContentHash, Integer> classes = new HashMap<>();
    for (Input input : plan.getInputs()) {
      double retention =
          (double) plan.getSchedule().getWindowEnd(window)
              - plan.getEarliestEventTime(input, window);
      double factor = Math.max(1, retention / SHORT_RETENTION);
      classes.put(
          input.datasetId(), (int) Math.ceil(Math.log(factor) / Math.log(RETENTION_CLASS_FACTOR)));
    }
    return classes;
  }

  private synchronized void leaveAggregator(AggregatorKey key, SharedAggregator aggregator) {
    memberCounts.merge(aggregator, -1, Integer::sum);
    if (memberCounts.remove(aggregator, 0)) {
      aggregators.remove(key, aggregator);
      aggregator.submitFailure(
          new FencelineException(ErrorCode.CANCELLED, "The aggregator has no stream"));
    }
  }
}
