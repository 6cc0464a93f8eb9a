package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.live.MirroredSeries.Reader;
import io.fenceline.worker.live.PartitionProtocol.StepRange;
import io.fenceline.worker.task.TaskContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One stream's steps from a {@link FeedMirror}. Confined to the stream's thread. */
public final class StepSubscription implements AutoCloseable {
  /** A shared series has failed, possibly because of what only other streams read. */
  public static final class SeriesFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    SeriesFailure(FencelineException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** The hosts lack some past steps, or they or this worker have no memory for them. */
  public static final class StepsUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StepsUnavailableException(String message) {
      super(message);
    }
  }

  private record Fetch(Reader reader, int partitionIndex, StepRange range) {
    StepLog<BarUpdate> getLog() {
      return reader.mirrored.getLog(partitionIndex);
    }
  }

  private static final long MIN_PAST_STEP_AGE = 10 * Times.SECOND;

  private final TaskContext task;
  private final FeedMirror mirror;
  private final List<Reader> readers;
  private final long startFrontier;
  private final Runnable release;
  private volatile boolean isClosed;

  StepSubscription(
      TaskContext task,
      FeedMirror mirror,
      List<Reader> readers,
      long startFrontier,
      Runnable release) {
    this.startFrontier = startFrontier;
    this.task = task;
    this.mirror = mirror;
    this.readers = readers;
    this.release = release;
  }

  /**
   * Waits until the hosts compute all its series, and returns the time after which no step is
   * missing. Those steps are kept for it, within limits.
   */
  public long awaitCoverage() {
    List<CompletableFuture<Long>> times = new ArrayList<>();
    for (Reader reader : readers) {
      reader.unreadStep = reader.mirrored.series.findNextStep(mirror.getTime());
      for (PartitionClient partition : mirror.getPartitions()) {
        times.add(startRequest(() -> partition.awaitCoverage(reader.mirrored, () -> isClosed)));
      }
    }
    return times.stream().mapToLong(this::awaitRequest).max().orElse(Long.MIN_VALUE);
  }

  /**
   * Keeps the steps that the window that ends with {@code windowBar} reads, here and on the hosts.
   */
  private void retainLookback(long windowBar) {
    readers.forEach(reader -> reader.unreadStep = windowBar - reader.demand.horizon());
  }

  /** Waits until all partitions have passed {@code time}. A stream commits before it waits. */
  public void awaitTime(long time) {
    while (mirror.getTime() < time) {
      for (Reader reader : readers) {
        FencelineException failure = reader.mirrored.getFailure();
        if (failure != null) {
          throw toStreamFailure(failure);
        }
      }
      CompletableFuture<?> change = mirror.awaitTime(time, readers);
      if (mirror.getTime() == Long.MIN_VALUE) {
        // Until a host has answered, the stream may be behind.
        task.await(mirror.awaitTime(Long.MIN_VALUE + 1, readers));
      } else {
        task.idleUntil(change);
      }
    }
  }

  /**
   * Adds {@code step} to {@code source}, as the window that ends with {@code windowBar} reads it.
   *
   * @param mayCompute whether a step that no host has may be computed from the recording. Otherwise
   *     that throws {@link StepsUnavailableException}
   */
  public void addStep(LiveBarSource source, long step, long windowBar, boolean mayCompute) {
    Schedule schedule = task.getPlan().getSchedule();
    awaitTime(schedule.getBarEnd(step) + schedule.getDelay());

    List<InputState> inputs = new ArrayList<>(1);
    readEntries(
        step,
        windowBar,
        mayCompute,
        (reader, entry) -> {
          source.addUpdate(reader.aggregateIndex, entry.content(), mirror.getKeys().listKeys());
          inputs.add(entry.inputs());
        });
    readers.forEach(
        reader -> reader.unreadStep = Math.max(step + 1, windowBar - reader.demand.horizon()));
    if (!inputs.isEmpty() && step == windowBar) {
      task.getOutput().setLiveInputs(inputs.getFirst());
    }
  }

  /** Waits until the mirror has the lookback of its next step. It then keeps it current. */
  public void fetchLookback() {
    awaitTime(Long.MIN_VALUE + 1);
    long windowBar = findNextStep();
    try {
      awaitSteps(windowBar, windowBar - 1);
    } finally {
      readers.forEach(reader -> reader.unreadStep = Long.MAX_VALUE);
    }
  }

  /** Waits until the mirror has every step of the window that ends with {@code windowBar}. */
  public void awaitLookback(long windowBar) {
    awaitSteps(windowBar, windowBar);
  }

  private void awaitSteps(long windowBar, long lastStep) {
    Schedule schedule = task.getPlan().getSchedule();
    retainLookback(windowBar);
    for (long step = Math.max(schedule.getFirstBar(), windowBar - task.getPlan().getLookbackBars());
        step <= lastStep;
        step++) {
      long asOfTime = schedule.getBarEnd(step) + schedule.getDelay();
      // Hosts that are still loading can already fold the steps that are past.
      if (mirror.getTime() > Long.MIN_VALUE
          || asOfTime > TimeSource.SYSTEM.getWallNanos() - MIN_PAST_STEP_AGE) {
        awaitTime(asOfTime);
      }
      readEntries(step, windowBar, true, (_, _) -> {});
    }
  }

  /** Returns how many steps after {@code step} all partitions have published. */
  public long countStepsAfter(long step) {
    return findNextStep() - 1 - step;
  }

  @Override
  public void close() {
    isClosed = true;
    readers.forEach(reader -> reader.unreadStep = Long.MAX_VALUE);
    release.run();
  }

  private long findNextStep() {
    return Series.findNextStep(task.getPlan().getSchedule(), mirror.getTime());
  }

  private void readEntries(
      long step,
      long windowBar,
      boolean mayCompute,
      BiConsumer<Reader, StepLog.Entry<BarUpdate>> consumer) {
    for (Reader reader : readers) {
      boolean isRead = step >= windowBar - reader.demand.horizon();
      for (int index = 0; isRead && index < mirror.getPartitions().size(); index++) {
        StepLog.Entry<BarUpdate> entry = findEntry(reader, index, step, windowBar);
        while (entry == null) {
          fetchMissingSteps(step, windowBar, mayCompute);
          entry = findEntry(reader, index, step, windowBar);
        }
        consumer.accept(reader, entry);
      }
    }
  }

  /** Fetches for all series and partitions at once, each from the first step that it reads. */
  private void fetchMissingSteps(long step, long windowBar, boolean mayCompute) {
    List<Fetch> fetches = new ArrayList<>();
    for (Reader reader : readers) {
      Series series = reader.mirrored.series;
      int lookback = reader.demand.horizon();
      long firstStep = Math.max(step, windowBar - lookback);
      long lastStep = Math.max(step, series.findNextStep(mirror.getTime()) - 1);
      var range = new StepRange(firstStep, lastStep, windowBar, lookback);
      for (int index = 0; index < mirror.getPartitions().size(); index++) {
        if (firstStep <= lastStep && findEntry(reader, index, firstStep, windowBar) == null) {
          fetches.add(new Fetch(reader, index, range));
        }
      }
    }
    boolean isPinned = tryPinSteps(fetches);
    if (!isPinned && mayCompute) {
      throw new StepsUnavailableException("The worker has no memory for the steps from " + step);
    }
    try {
      fetches.stream()
          .map(fetch -> startRequest(() -> fetchSteps(fetch, isPinned, mayCompute)))
          .toList()
          .forEach(this::awaitRequest);
    } catch (FencelineException e) {
      mirror.getHeap().unpinSteps(fetches.stream().<StepLog<?>>map(Fetch::getLog).toList());
      throw e.getErrorCode() == ErrorCode.OVERLOADED
          ? new StepsUnavailableException(e.getMessage())
          : e;
    }
  }

  /** Returns whether the logs can keep the ranges and the unread steps, with their revisions. */
  private boolean tryPinSteps(List<Fetch> fetches) {
    Map<StepLog<?>, Long> pins = new HashMap<>();
    for (Fetch fetch : fetches) {
      Reader reader = fetch.reader;
      long firstStep = fetch.range.firstStep();
      // Until the hosts have loaded, a range has one step, but they fold up to the frontier.
      long endStep =
          Math.max(fetch.range.lastStep() + 1, reader.mirrored.series.findNextStep(startFrontier));
      long stepByteCount = mirror.computeStepBytes(reader.mirrored);
      long byteCount =
          Math.max(
              (endStep - firstStep) * stepByteCount,
              fetch.getLog().countBytesFrom(Math.min(reader.unreadStep, firstStep)));
      pins.merge(
          fetch.getLog(), byteCount + StepLog.PIN_MARGIN_STEP_COUNT * stepByteCount, Math::max);
    }
    return mirror.getHeap().tryPinSteps(pins)
        || pins.values().stream().mapToLong(each -> each).sum() <= mirror.getLogByteLimit();
  }

  /** Without a pin it fetches one step, which its stream reads at once. */
  private boolean fetchSteps(Fetch fetch, boolean isPinned, boolean mayCompute) {
    Reader reader = fetch.reader;
    StepRange range = fetch.range;
    Lock lock = reader.mirrored.getFetchLock(fetch.partitionIndex);
    lock.lock();
    try {
      long lastStep = range.firstStep() - 1;
      while (lastStep < (isPinned ? range.lastStep() : range.firstStep())
          && findEntry(reader, fetch.partitionIndex, lastStep + 1, range.windowBar()) == null) {
        lastStep++;
      }
      if (lastStep >= range.firstStep()) {
        var missing =
            new StepRange(range.firstStep(), lastStep, range.windowBar(), range.lookback());
        mirror
            .getPartitions()
            .get(fetch.partitionIndex)
            .fetchSteps(reader.mirrored, missing, mayCompute, () -> isClosed);
        if (mayCompute && !tryPinSteps(List.of(fetch))) {
          throw new FencelineException(
              ErrorCode.OVERLOADED, "The worker has no memory for the revisions of the past steps");
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private static StepLog.@Nullable Entry<BarUpdate> findEntry(
      Reader reader, int partitionIndex, long step, long windowBar) {
    long minBar = Math.max(step, windowBar) - reader.demand.horizon();
    return reader.mirrored.getLog(partitionIndex).findEntry(step, minBar, reader.demand.keys());
  }

  private <T> T awaitRequest(CompletableFuture<T> request) {
    try {
      return task.await(request);
    } catch (FencelineException e) {
      throw toStreamFailure(e);
    }
  }

  private RuntimeException toStreamFailure(FencelineException cause) {
    boolean isShared = readers.getFirst().mirrored.series.owner() == null;
    return isShared
            && cause.getErrorCode().getCategory() == ErrorCode.Category.USER
            && cause.getErrorCode() != ErrorCode.DATASET_NOT_LIVE
        ? new SeriesFailure(cause)
        : cause;
  }

  private static <T> CompletableFuture<T> startRequest(Supplier<T> request) {
    return CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
  }
}
