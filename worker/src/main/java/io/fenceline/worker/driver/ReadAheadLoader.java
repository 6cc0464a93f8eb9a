package io.fenceline.worker.driver;

import io.fenceline.core.Futures;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.task.TaskContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Downloads segments shortly before a task reads them. Thread-safe. */
final class ReadAheadLoader implements SegmentLoader {
  private static final long READ_AHEAD_BYTE_COUNT = 8 << 20;

  private final TaskContext task;
  private final SegmentCache cache;
  private final List<SegmentRef> segments = new ArrayList<>();
  private final Thread taskThread = Thread.currentThread();
  private int upcomingIndex;
  private long unreadByteCount;

  /** The task is expected to read {@code expected} in order of known time. */
  ReadAheadLoader(TaskContext task, SegmentCache cache, List<SegmentRef> expected) {
    this.task = task;
    this.cache = cache;
    segments.addAll(expected);
    segments.sort(Comparator.comparingLong(segment -> segment.statistics().minKnownTime()));
  }

  @Override
  public Segment load(SegmentRef segment) {
    readAhead(segment);
    task.addProgress(segment.blob().byteCount());
    CompletableFuture<Segment> download = cache.loadAsync(segment);
    return Thread.currentThread().equals(taskThread)
        ? task.await(download)
        : Futures.await(download);
  }

  private synchronized void readAhead(SegmentRef segment) {
    unreadByteCount -= segment.blob().byteCount();
    while (unreadByteCount < READ_AHEAD_BYTE_COUNT && upcomingIndex < segments.size()) {
      SegmentRef upcoming = segments.get(upcomingIndex++);
      cache.loadAsync(upcoming);
      unreadByteCount += upcoming.blob().byteCount();
    }
  }
}
