package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import io.fenceline.worker.live.RunningAggregator.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the steps of one partition for the workers that ask for them, and keeps the recent ones.
 *
 * <p>An aggregator's series are fixed. For other series, or after a failure, a thread loads the
 * next aggregator beside the current one, which stops once the next has caught up. Thread-safe: its
 * monitor guards all state, and is notified of every change but an advance between steps.
 */
final class PartitionHost implements RunningAggregator.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionHost.class);
  private static final long CHECK_INTERVAL_NANOS = Times.SECOND;

  /** An aggregator that computes more than is asked for is replaced at this age. */
  private static final long MIN_SHRINK_AGE_NANOS = 30 * Times.SECOND;

  /** A failure after this long is not a repeated one. */
  private static final long HEALTHY_AGE_NANOS = 10 * Times.SECOND;

  /** An aggregator resumes at the previous one's time, unless that is further behind. */
  private static final long MAX_RESUMED_NANOS = Times.MINUTE;

  /** For a further aggregator, the current one stops this long after its successor has started. */
  private static final long MAX_HANDOVER_NANOS = 5 * Times.SECOND;

  private static final long BACKOFF_NANOS = 250 * Times.MILLISECOND;
  private static final int MAX_BACKOFF_COUNT = 8;

  final long hostId = ThreadLocalRandom.current().nextLong();
  final PartitionId id;
  final HostServices services;
  final AggregatorKeys keys;
  final SeriesRegistry registry;

  /** In the order of their start. The last one has the newest demands. */
  private final List<RunningAggregator> aggregators = new ArrayList<>();

  private Map<Series, Demand> loadingDemands = Map.of();
  private long loadingTime;
  private long time = Long.MIN_VALUE;
  private long newestTime = Long.MIN_VALUE;
  private long awaitedTime = Long.MAX_VALUE;
  private long lastStartNanos;
  private int failureCount;
  private @Nullable FencelineException repeatedFailure;

  /** The cause of the last failure, until another aggregator is loaded. */
  private @Nullable FencelineException lastFailure;

  private boolean isClosed;

  PartitionHost(PartitionId id, HostServices services, PlanCache plans) {
    this.id = id;
    this.services = services;
    keys = new AggregatorKeys(id.keys());
    registry = new SeriesRegistry(plans);
  }

  /** Keeps an aggregator running until nobody asks for the partition any more. */
  void superviseAggregators() {
    for (RecordingLoader loader = awaitWork(); loader != null; loader = awaitWork()) {
      try {
        if (wasNotLive()) {
          loader
              .inputs()
              .forEach(
                  input -> ChainTail.checkLive(services.inputs().catalog(), input.datasetId()));
        }
        long startNanos = System.nanoTime();
        // The downloads take seconds, in which more streams may join.
        loader.prefetchRecordings();
        RecordingLoader currentLoader = createLoader();
        freeMemoryFor(currentLoader);
        var aggregator = new RunningAggregator(currentLoader, keys, this);
        LOGGER.info(
            "Loaded {} series of partition {} in {} ms",
            currentLoader.demands().size(),
            id,
            (System.nanoTime() - startNanos) / Times.MILLISECOND);
        addAggregator(aggregator);
      } catch (RuntimeException | Error e) {
        recordFailure(FencelineException.from(e));
      }
    }
  }

  /** Returns the time through which the steps of some aggregator are in the logs. */
  synchronized long getTime() {
    return time;
  }

  /**
   * Returns a time up to which the newest aggregator has published, and after which it computes
   * every step for {@code demand}. Returns the minimum if there is none.
   */
  synchronized long findCoveredTime(Series series, Demand demand) {
    if (aggregators.isEmpty() || aggregators.getLast().isClosed()) {
      return Long.MIN_VALUE;
    }
    Demand computed = aggregators.getLast().getDemands().get(series);
    return computed != null && computed.covers(demand) ? newestTime : Long.MIN_VALUE;
  }

  /** Returns the start time of an aggregator for {@code demand} that is loading, or the minimum. */
  synchronized long findLoadingTime(Series series, Demand demand) {
    Demand loading = loadingDemands.get(series);
    return loading != null && loading.covers(demand) ? loadingTime : Long.MIN_VALUE;
  }

  /** Throws if callers should use another host. */
  synchronized void checkAvailable() {
    if (isClosed) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The partition has stopped");
    }
    if (repeatedFailure != null) {
      throw new FencelineException(repeatedFailure.getErrorCode(), repeatedFailure.getMessage());
    }
  }

  /**
   * Throws if the next aggregator was refused its memory. That concerns only the callers whose
   * series the current one lacks.
   */
  synchronized void checkNextAggregator() {
    if (lastFailure != null && failureCount > 1 && isShortage(lastFailure)) {
      throw new FencelineException(lastFailure.getErrorCode(), lastFailure.getMessage());
    }
  }

  private static boolean isShortage(FencelineException cause) {
    return cause.getErrorCode() == ErrorCode.OVERLOADED;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void close() {
    isClosed = true;
    aggregators.forEach(RunningAggregator::close);
    notifyAll();
  }

  /** Waits for a change, and returns false once {@code deadlineNanos} has passed. */
  synchronized boolean awaitChange(long deadlineNanos) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    try {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    return remainingNanos > 0;
  }

  /** As {@link #awaitChange}, for which reaching {@code dueTime} counts as a change too. */
  synchronized boolean awaitTime(long dueTime, long deadlineNanos) {
    awaitedTime = Math.min(awaitedTime, dueTime);
    return awaitChange(deadlineNanos);
  }

  @Override
  public synchronized long chooseStartTime(Map<Series, Demand> demands, long frontier) {
    boolean resumes = time >= Schedule.subtractSaturating(frontier, MAX_RESUMED_NANOS);
    loadingTime = resumes ? Math.min(time, frontier) : frontier;
    loadingDemands = demands;
    notifyAll();
    return loadingTime;
  }

  @Override
  public synchronized void publishSteps(
      RunningAggregator source, List<Update> updates, long newTime, InputState inputs) {
    for (Update update : updates) {
      HostedSeries hosted = registry.findSeries(update.series());
      if (hosted != null) {
        Demand demand = requireNonNull(source.getDemands().get(update.series()));
        hosted.addUpdate(update.update(), demand.keys(), inputs);
        hosted.log.trimEntries(
            registry.findRetainedStepCount(hosted),
            hosted.findUnreadStep(),
            services.heap().getLogByteLimit());
      }
    }
    if (!aggregators.isEmpty() && source.equals(aggregators.getLast())) {
      newestTime = newTime;
      repeatedFailure = null;
      while (newTime >= time && aggregators.size() > 1) {
        aggregators.removeFirst().close();
        notifyAll();
      }
    }
    time = Math.max(time, newTime);
    // Most advances are between two steps, and would wake each caller's thread in vain.
    if (!updates.isEmpty() || time >= awaitedTime) {
      awaitedTime = Long.MAX_VALUE;
      notifyAll();
    }
  }

  @Override
  public synchronized void failSeries(List<Series> group, FencelineException cause) {
    group.forEach(series -> registry.failSeries(series, cause));
    notifyAll();
  }

  @Override
  public synchronized void onClosed() {
    notifyAll();
  }

  /** Returns the loader of the next aggregator, or null once the host is closed. */
  private synchronized @Nullable RecordingLoader awaitWork() {
    while (!isClosed) {
      removeFailedAggregators();
      if (registry.expireSeries()) {
        close();
      } else if (needsAggregator() && tryEndHandover()) {
        long deadlineNanos = System.nanoTime() + getBackoffNanos();
        while (awaitChange(deadlineNanos)) {
          // Changes do not shorten the backoff.
        }
        lastStartNanos = System.nanoTime();
        return createLoader();
      } else {
        awaitChange(System.nanoTime() + CHECK_INTERVAL_NANOS);
      }
    }
    return null;
  }

  /** Returns whether at most one aggregator runs. Each further one would slow the others down. */
  private boolean tryEndHandover() {
    while (aggregators.size() > 1 && System.nanoTime() - lastStartNanos > MAX_HANDOVER_NANOS) {
      aggregators.removeFirst().close();
    }
    return aggregators.size() <= 1;
  }

  /** The next aggregator resumes at this host's time, so its streams only wait for its load. */
  private synchronized void freeMemoryFor(RecordingLoader loader) {
    aggregators.removeIf(aggregator -> aggregator.tryYieldMemory(loader));
  }

  private synchronized RecordingLoader createLoader() {
    return new RecordingLoader(services, id, registry.getInputs(), registry.getDemands());
  }

  synchronized long getBackoffNanos() {
    return Math.clamp(failureCount - 1, 0, MAX_BACKOFF_COUNT) * BACKOFF_NANOS;
  }

  /** An imported dataset can become live again, but a replaced generation never does. */
  private synchronized boolean wasNotLive() {
    return lastFailure != null && lastFailure.getErrorCode() == ErrorCode.DATASET_NOT_LIVE;
  }

  private boolean needsAggregator() {
    Map<Series, Demand> demands = registry.getDemands();
    if (aggregators.isEmpty()) {
      return !demands.isEmpty()
          || (registry.listSeries().isEmpty() && !registry.getInputs().isEmpty());
    }
    Map<Series, Demand> computed = aggregators.getLast().getDemands();
    return !coversDemands(computed, demands)
        || (System.nanoTime() - lastStartNanos > MIN_SHRINK_AGE_NANOS
            && !coversDemands(demands, computed));
  }

  @SuppressWarnings("ReferenceEquality") // Only a shortcut.
  private static boolean coversDemands(Map<Series, Demand> left, Map<Series, Demand> right) {
    return left == right
        || right.entrySet().stream()
            .allMatch(entry -> {
              Demand demand = left.get(entry.getKey());
              return demand != null && demand.covers(entry.getValue());
            });
  }

  private synchronized void addAggregator(RunningAggregator aggregator) {
    aggregators.add(aggregator);
    lastFailure = null;
    loadingDemands = Map.of();
    newestTime = aggregator.getStartTime();
    lastStartNanos = System.nanoTime();
    aggregator.start();
    if (isClosed) {
      aggregator.close();
    }
    notifyAll();
  }

  private void removeFailedAggregators() {
    FencelineException cause = aggregators.isEmpty() ? null : aggregators.getLast().getFailure();
    if (cause != null) {
      aggregators.forEach(RunningAggregator::close);
      aggregators.clear();
      if (System.nanoTime() - lastStartNanos > HEALTHY_AGE_NANOS) {
        failureCount = 0;
      }
      recordFailure(cause);
    }
  }

  /** A new aggregator cures most failures, such as a retired segment or too many strings. */
  synchronized void recordFailure(FencelineException cause) {
    if (lastFailure == null || !cause.getMessage().equals(lastFailure.getMessage())) {
      LOGGER
          .atInfo()
          .setCause(cause.getErrorCode() == ErrorCode.INTERNAL ? cause : null)
          .log("The aggregator of partition {} failed: {}", id, cause.getMessage());
    }
    lastFailure = cause;
    registry
        .getInputs()
        .forEach(input -> services.recordings().invalidateManifest(input.datasetId()));
    loadingDemands = Map.of();
    failureCount++;
    if (failureCount > 1 && cause.getErrorCode().getCategory() == ErrorCode.Category.USER) {
      // An aggregator without series is loaded again at once, so it must keep its backoff.
      if (!registry.listSeries().isEmpty()) {
        failSeries(List.copyOf(registry.getDemands().keySet()), cause);
        failureCount = 0;
      }
    } else if (failureCount > 2 && (aggregators.isEmpty() || !isShortage(cause))) {
      repeatedFailure = cause;
    }
    notifyAll();
  }
}
