package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new view on a joining thread, while the aggregator advances with the old view.
 *
 * <p>Invariant: the view and the backlog together hold every covered row that is known by the
 * aggregator's time. A row may be loaded twice, which a view ignores. One thread at a time may
 * load, and another one may add to the backlog.
 */
final class ViewLoader {
  /**
   * A dataset's recorded segments.
   *
   * @param manifests returns at least every segment with a row that is known by the given time
   */
  record Recording(LongFunction<List<SegmentRef>> manifests, SegmentLoader loader) {}

  /** A backlog that holds more of the heap is dropped, and its rows are read from the recording. */
  private static final long MAX_BACKLOG_BYTE_COUNT = 32 << 20;

  private record Load(long heapByteCount, Runnable action) {}

  private final DatasetView view;
  private final AggregatorKeys keys;
  private final AggregatorStrings strings;
  private final Recording recording;
  private final Queue<Load> backlog = new ArrayDeque<>();
  private long backlogByteCount;

  /** The known time through which the recording has been read. */
  private long recordingTime = Long.MIN_VALUE;

  /** Creates a loader for the empty {@code view} of an aggregator that is as of {@code time}. */
  ViewLoader(
      DatasetView view,
      AggregatorKeys keys,
      AggregatorStrings strings,
      Recording recording,
      long time) {
    this.view = view;
    this.keys = keys;
    this.strings = strings;
    this.recording = recording;
    restartBacklog(time);
  }

  /** Notes that the aggregator applies the rows of {@code segment} known in (afterTime, time]. */
  synchronized void addToBacklog(Segment segment, long afterTime, long time) {
    long heapByteCount = segment.getMemory().isNative() ? 0 : segment.getMemory().byteSize();
    backlog.add(new Load(heapByteCount, () -> loadRows(segment, afterTime, time)));
    backlogByteCount += heapByteCount;
    if (backlogByteCount > MAX_BACKLOG_BYTE_COUNT) {
      restartBacklog(time);
    }
  }

  /** Loads until the backlog is empty, and returns the view. */
  DatasetView loadBacklog() {
    for (Load load = pollBacklog(); load != null; load = pollBacklog()) {
      load.action.run();
    }
    return view;
  }

  private void restartBacklog(long time) {
    backlog.clear();
    backlogByteCount = 0;
    backlog.add(new Load(0, () -> loadRecording(time)));
  }

  private synchronized @Nullable Load pollBacklog() {
    Load load = backlog.poll();
    if (load != null) {
      backlogByteCount -= load.heapByteCount;
    }
    return load;
  }

  private void loadRecording(long time) {
    recording.manifests.apply(time).stream()
        .filter(segment -> segment.statistics().maxKnownTime() > recordingTime)
        .filter(segment -> segment.statistics().minKnownTime() <= time)
        .filter(segment -> segment.statistics().maxEventTime() > view.getCoverage().expiryTime())
        .sorted(Comparator.comparingLong(segment -> segment.statistics().maxEventTime()))
        .forEach(segment -> loadRows(recording.loader.load(segment), recordingTime, time));
    recordingTime = time;
  }

  private void loadRows(Segment segment, long afterTime, long time) {
    new PendingSegment(segment, afterTime, keys, strings).drainRows(time, view, view::addVersions);
  }
}
