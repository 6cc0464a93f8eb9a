package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.input.InputServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances one {@link LiveAggregator} with its datasets' chains, on a thread of its own. After any
 * failure it is closed for good. Thread-safe.
 */
final class RunningAggregator {
  private static final int MAX_QUEUED_ADVANCE_COUNT = 4;
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

  record Update(Series series, BarUpdate update) {}

  interface Listener {
    /** Returns the time from which an aggregator for {@code demands} will compute. */
    long chooseStartTime(Map<Series, Demand> demands, long frontier);

    void publishSteps(RunningAggregator source, List<Update> updates, long time, InputState inputs);

    void failSeries(List<Series> group, FencelineException cause);

    void onClosed();
  }

  private final RecordingLoader loader;
  private final Listener listener;
  private final ViewMemory.Allocator allocator;
  private final AggregatorKeys keys;
  private final FeedMemory.Holder heap;
  private final FeedMemory.Holder revisionHeap;
  private final FeedMemory.Holder downloadHeap;
  private final LiveAggregator aggregator;
  private final long startTime;
  private final Map<String, Manifest> lastAdvances = new TreeMap<>();
  private final Map<String, Recording> pendingRecordings = new ConcurrentHashMap<>();
  private final List<Update> updates = new ArrayList<>();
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
  private volatile long advancedTime;
  private int reservedSlotCount;

  /** Loads it on the calling thread. */
  RunningAggregator(RecordingLoader loader, AggregatorKeys keys, Listener listener) {
    this.loader = loader;
    this.listener = listener;
    RecordingLoader.Loaded loaded = loader.loadRecordings(Long.MAX_VALUE);
    loaded.manifests().forEach(manifest -> lastAdvances.put(manifest.dataset().name(), manifest));
    HostServices services = loader.services();
    this.keys = keys;
    heap = services.heap().openLastingHolder();
    revisionHeap = services.heap().openRevisionHolder();
    downloadHeap = services.heap().openWorkHolder();
    allocator = services.memory().openAllocator();
    try {
      reserveSlots(loader.countSlots(loaded, keys), /* isNewWork= */ true);
      startTime = listener.chooseStartTime(loader.demands(), loaded.getFrontier());
      advancedTime = startTime;
      aggregator =
          new LiveAggregator(
              services.createContext(keys, allocator, services.stepPool(), revisionHeap),
              loader.demands(),
              loaded.recordings(),
              startTime,
              new UpdateCollector());
    } catch (RuntimeException | Error e) {
      releaseMemory();
      throw e;
    }
  }

  /** Reserves for an eighth more than {@code slotCount}, so that new keys rarely need more. */
  private void reserveSlots(int slotCount, boolean isNewWork) {
    reservedSlotCount = addSpareSlots(slotCount);
    heap.resize(
        computeByteCount(loader, reservedSlotCount),
        isNewWork,
        "The aggregator of %d series and %d keys".formatted(loader.demands().size(), slotCount));
  }

  private static int addSpareSlots(int slotCount) {
    return slotCount + slotCount / 8;
  }

  private static long computeByteCount(RecordingLoader source, int slotCount) {
    return FeedSizes.computeAggregatorBytes(
        source.demands(), source.inputs().size(), slotCount, source.partition().keys().count());
  }

  /** Closes it, and returns true, if an aggregator of {@code successor} fits only in its place. */
  boolean tryYieldMemory(RecordingLoader successor) {
    if (!heap.blocksSuccessor(computeByteCount(successor, addSpareSlots(keys.getSlotCount())))) {
      return false;
    }
    close();
    heap.close();
    return true;
  }

  private void releaseMemory() {
    heap.close();
    revisionHeap.close();
    downloadHeap.close();
    allocator.close();
  }

  void start() {
    InputServices inputs = loader.services().inputs();
    List<Manifest> manifests = List.copyOf(lastAdvances.values());
    thread.execute(() -> runGuarded(this::advanceAggregator));
    for (Manifest manifest : manifests) {
      Thread.ofPlatform()
          .daemon()
          .name("chain-tail")
          .start(new ChainTail(inputs.catalog(), inputs.blobs(), manifest.dataset(), this));
    }
    Thread.ofPlatform().daemon().name("live-archive").start(this::refreshRecordings);
  }

  Map<Series, Demand> getDemands() {
    return loader.demands();
  }

  /** Returns the time after which it computes every step. */
  long getStartTime() {
    return startTime;
  }

  @Nullable FencelineException getFailure() {
    return failure;
  }

  boolean isClosed() {
    return failure != null;
  }

  /** Returns the first as-of time of any series after {@code time}. */
  long findNextAsOfTime(long time) {
    return Series.findNextAsOfTime(loader.demands().keySet(), time);
  }

  /** Reserves the heap of segments that will be passed to {@link #submitAdvance}. */
  boolean tryReserveDownloads(long byteCount) {
    return downloadHeap.tryAddBytes(byteCount);
  }

  /**
   * Queues an advance whose first segments are downloaded. Blocks while the aggregator is behind.
   */
  void submitAdvance(Manifest advance, List<Segment> downloads) {
    advancePermits.acquireUninterruptibly();
    thread.execute(() -> {
      runGuarded(() -> applyAdvance(advance, downloads));
      downloadHeap.tryAddBytes(
          -advance.segments().stream()
              .limit(downloads.size())
              .mapToLong(each -> each.blob().byteCount())
              .sum());
      advancePermits.release();
    });
  }

  /** Closes the aggregator after the advances that are queued. */
  void submitFailure(FencelineException cause) {
    thread.execute(() -> closeAggregator(cause));
  }

  void close() {
    submitFailure(new FencelineException(ErrorCode.CANCELLED, "The aggregator was stopped"));
  }

  private void runGuarded(Runnable action) {
    try {
      if (!isClosed()) {
        action.run();
      }
    } catch (RuntimeException | Error e) {
      closeAggregator(FencelineException.from(e));
    }
  }

  private void applyAdvance(Manifest advance, List<Segment> downloads) {
    String name = advance.dataset().name();
    downloads.forEach(segment -> aggregator.append(name, segment));
    advance.segments().stream()
        .skip(downloads.size())
        .forEach(segment -> aggregator.append(name, segment));
    lastAdvances.put(name, advance);
    advanceAggregator();
  }

  /** Publishes step by step, and does its maintenance when the next one is furthest away. */
  private void advanceAggregator() {
    long frontier = LiveInputs.findFrontier(lastAdvances.values());
    var observation = InputObservation.of(lastAdvances.values());
    do {
      long asOfTime = findNextAsOfTime(aggregator.getTime());

      if (asOfTime <= frontier) {
        LagHistograms lags = loader.services().lags();
        LagHistograms.recordLag(lags.input(), asOfTime);
        aggregator.advanceTo(asOfTime);
        LagHistograms.recordLag(lags.fold(), asOfTime);
      } else if (hasQueuedAdvance()) {
        // Folding ahead shortens a step's delay, but costs a host that is behind a quarter more.
        return;
      } else {
        aggregator.advanceTo(frontier);
      }

      listener.publishSteps(
          this, List.copyOf(updates), aggregator.getTime(), observation.getStateAt(asOfTime));
      updates.clear();
      if (keys.getSlotCount() > reservedSlotCount) {
        reserveSlots(keys.getSlotCount(), /* isNewWork= */ false);
      }
      advancedTime = aggregator.getTime();
      long nextAsOfTime = findNextAsOfTime(aggregator.getTime());
      if (nextAsOfTime > asOfTime || nextAsOfTime - Times.SECOND > aggregator.getTime()) {
        for (String name : List.copyOf(pendingRecordings.keySet())) {
          aggregator.updateRecording(name, requireNonNull(pendingRecordings.remove(name)));
        }
        aggregator.trimMemory();
      }
    } while (aggregator.getTime() < frontier);
  }

  private boolean hasQueuedAdvance() {
    return advancePermits.availablePermits() < MAX_QUEUED_ADVANCE_COUNT - 1;
  }

  private void refreshRecordings() {
    Map<String, List<SegmentRef>> archivedSegments = new HashMap<>();
    while (!isClosed()) {
      try {
        loader
            .refreshRecordings(advancedTime)
            .forEach((name, recording) -> {
              List<SegmentRef> segments = recording.listArchivedSegments(Long.MIN_VALUE);
              if (!segments.equals(archivedSegments.put(name, segments))) {
                pendingRecordings.put(name, recording);
              }
            });
      } catch (FencelineException e) {
        // Compaction may have retired a segment. Meanwhile the records stay in memory.
        loader.invalidateManifests();
      } catch (RuntimeException e) {
        submitFailure(FencelineException.from(e));
      }
      Futures.sleep(REFRESH_INTERVAL);
    }
  }

  private void closeAggregator(FencelineException cause) {
    if (!isClosed()) {
      failure = cause;
      listener.onClosed();
      releaseMemory();
    }
  }

  private final class UpdateCollector implements LiveAggregator.Listener {
    @Override
    public void addUpdate(Series series, BarUpdate update) {
      updates.add(new Update(series, update));
    }

    @Override
    public void failSeries(List<Series> group, FencelineException cause) {
      listener.failSeries(group, cause);
    }
  }
}
