package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.catalog.Manifest;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.worker.input.InputServices;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link LiveAggregator} for all of a worker's streams over the same datasets.
 *
 * <p>One thread advances the aggregator, and never waits for a stream: each join has its own
 * thread, and a stream that falls far behind is unsubscribed and catches up from bar blocks. After
 * any failure the aggregator is closed for good, and its streams subscribe to a new one.
 * Thread-safe.
 */
final class SharedAggregator {
  private static final int MAX_QUEUED_ADVANCE_COUNT = 4;
  private static final int MAX_UNREAD_STEP_COUNT = 128;
  private static final Executor JOIN_THREADS =
      task -> Thread.ofPlatform().daemon().name("live-join").start(task);

  private final BiFunction<Plan, Long, Map<String, List<SegmentRef>>> segmentLister;
  private final LiveAggregator aggregator;
  private final Map<String, Manifest> lastAdvances = new TreeMap<>();
  private final Map<Subscription, Schedule> subscriptions = new ConcurrentHashMap<>();
  private final Semaphore advancePermits = new Semaphore(MAX_QUEUED_ADVANCE_COUNT);
  // Its one thread ends when idle, so the executor needs no shutdown and rejects no task.
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("live-aggregator").factory());
  private volatile @Nullable FencelineException failure;

  /** {@code segmentLister} returns a plan's segments that are known by a time, by dataset name. */
  SharedAggregator(
      SegmentLoader loader,
      BiFunction<Plan, Long, Map<String, List<SegmentRef>>> segmentLister,
      ViewMemory memory,
      List<Manifest> manifests) {
    this.segmentLister = segmentLister;
    manifests.forEach(manifest -> lastAdvances.put(manifest.dataset().name(), manifest));
    aggregator =
        new LiveAggregator(
            findFrontier(),
            loader,
            memory.createAllocator(Arena::ofAuto),
            SharedAggregator::runInParallel);
    lastAdvances.forEach((name, manifest) ->
        manifest.segments().forEach(segment -> aggregator.append(name, segment)));
  }

  /** Starts at the least frontier of {@code manifests}, which list all segments. */
  static SharedAggregator start(InputServices inputs, ViewMemory memory, List<Manifest> manifests) {
    var aggregator =
        new SharedAggregator(inputs.segments(), inputs.manifests()::getSegments, memory, manifests);
    for (Manifest manifest : manifests) {
      Thread.ofPlatform()
          .daemon()
          .name("chain-tail")
          .start(new ChainTail(inputs.catalog(), inputs.blobs(), manifest.dataset(), aggregator));
    }
    return aggregator;
  }

  CompletableFuture<Boolean> canJoinFromMemory(Plan plan, long firstWindow) {
    return CompletableFuture.supplyAsync(
        () ->
            !isClosed()
                && !LiveInputs.isFarBehind(
                    plan,
                    firstWindow,
                    plan.getSchedule().findLastSealedWindow(aggregator.getTime()))
                && aggregator.hasLookback(plan, firstWindow),
        JOIN_THREADS);
  }

  CompletableFuture<Subscription> subscribe(Plan plan, long firstWindow) {
    return CompletableFuture.supplyAsync(
            () -> aggregator.subscribe(plan, firstWindow, time -> segmentLister.apply(plan, time)),
            JOIN_THREADS)
        .thenApplyAsync(source -> addSubscription(source, plan.getSchedule()), thread);
  }

  void unsubscribe(Subscription subscription) {
    thread.execute(() -> removeSubscription(subscription));
  }

  boolean isClosed() {
    return failure != null;
  }

  /** Returns the first as-of time of any subscriber's step after {@code time}. */
  long findNextAsOfTime(long time) {
    long nextTime = Long.MAX_VALUE;
    for (Schedule schedule : subscriptions.values()) {
      long step = LiveAggregator.findNextStep(schedule, time);
      if (step <= schedule.getLastBar()) {
        nextTime = Math.min(nextTime, schedule.getBarEnd(step) + schedule.getDelay());
      }
    }
    return nextTime;
  }

  /**
   * Queues an advance whose first segments are downloaded. Blocks while the aggregator is behind.
   */
  void submitAdvance(Manifest advance, List<Segment> downloads) {
    advancePermits.acquireUninterruptibly();
    thread.execute(() -> {
      try {
        if (!isClosed()) {
          applyAdvance(advance, downloads);
        }
      } catch (RuntimeException | Error e) {
        closeAggregator(toStreamFailure(e));
      } finally {
        advancePermits.release();
      }
    });
  }

  /** Closes the aggregator after the advances that are queued. */
  void submitFailure(FencelineException cause) {
    thread.execute(() -> closeAggregator(cause));
  }

  private Subscription addSubscription(LiveBarSource source, Schedule schedule) {
    FencelineException cause = failure;
    if (cause != null) {
      throw cause;
    }
    var subscription = new Subscription(source);
    subscription.addSteps(findLastStep(schedule, aggregator.getTime()), describeInputs());
    subscriptions.put(subscription, schedule);
    return subscription;
  }

  private void removeSubscription(Subscription subscription) {
    if (subscriptions.remove(subscription) != null) {
      aggregator.unsubscribe(subscription.getSource());
    }
  }

  private void applyAdvance(Manifest advance, List<Segment> downloads) {
    String name = advance.dataset().name();
    downloads.forEach(segment -> aggregator.append(name, segment));
    advance.segments().stream()
        .skip(downloads.size())
        .forEach(segment -> aggregator.append(name, segment));
    lastAdvances.put(name, advance);
    long frontier = findFrontier();
    subscriptions.forEach(
        (subscription, schedule) -> dropIfLagging(subscription, schedule, frontier));
    aggregator.advanceTo(frontier);
    InputState inputState = null;
    for (Map.Entry<Subscription, Schedule> entry : subscriptions.entrySet()) {
      long lastStep = findLastStep(entry.getValue(), frontier);
      if (lastStep >= entry.getKey().getNextStep()) {
        inputState = inputState == null ? describeInputs() : inputState;
        entry.getKey().addSteps(lastStep, inputState);
      }
    }
  }

  private void dropIfLagging(Subscription subscription, Schedule schedule, long frontier) {
    long unreadStepCount = findLastStep(schedule, frontier) - subscription.getAwaitedStep();
    if (unreadStepCount > MAX_UNREAD_STEP_COUNT) {
      removeSubscription(subscription);
      subscription.fail(
          new FencelineException(
              ErrorCode.OVERLOADED, "The stream is %d bars behind".formatted(unreadStepCount)));
    }
  }

  private void closeAggregator(FencelineException cause) {
    if (!isClosed()) {
      failure = cause;
      subscriptions.keySet().forEach(subscription -> subscription.fail(cause));
      subscriptions.clear();
    }
  }

  /**
   * Streams exceed an aggregator's limit together. They join again, and only one that cannot fit
   * fails.
   */
  private static FencelineException toStreamFailure(Throwable advanceFailure) {
    FencelineException cause = FencelineException.from(advanceFailure);
    return cause.getErrorCode() == ErrorCode.LIMIT_EXCEEDED
        ? new FencelineException(ErrorCode.OVERLOADED, cause.getMessage(), cause)
        : cause;
  }

  /** Nothing else in a worker uses the common pool, so batch work cannot queue ahead in it. */
  private static void runInParallel(List<Runnable> tasks) {
    tasks.parallelStream().forEach(Runnable::run);
  }

  private InputState describeInputs() {
    return LiveInputs.describeInputs(lastAdvances.values());
  }

  private long findFrontier() {
    return LiveInputs.findFrontier(lastAdvances.values());
  }

  /** Returns the last step whose as-of time is at most {@code time}. */
  private static long findLastStep(Schedule schedule, long time) {
    return LiveAggregator.findNextStep(schedule, time) - 1;
  }
}
