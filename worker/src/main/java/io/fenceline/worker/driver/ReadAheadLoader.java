package io.fenceline.worker.driver;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.task.TaskContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Downloads segments shortly before a task reads them. Confined to the task's thread. */
final class ReadAheadLoader implements SegmentLoader {
  private static final long READ_AHEAD_BYTE_COUNT = 8 << 20;

  private final TaskContext task;
  private final SegmentCache cache;
  private final List<SegmentRef> segments = new ArrayList<>();
  private int upcomingIndex;
  private long unreadByteCount;

  /** Expects the segments that the task's remaining windows read, in order of known time. */
  ReadAheadLoader(
      TaskContext task,
      SegmentCache cache,
      Map<String, List<SegmentRef>> manifests,
      long lastAsOfTime) {
    this.task = task;
    this.cache = cache;
    Plan plan = task.getPlan();
    for (Input input : plan.getInputs()) {
      long earliestTime = plan.getEarliestEventTime(input, task.getOutput().getNextWindow());
      requireNonNull(manifests.get(input.name())).stream()
          .filter(segment -> segment.statistics().maxEventTime() > earliestTime)
          .filter(segment -> segment.statistics().minKnownTime() <= lastAsOfTime)
          .forEach(segments::add);
    }
    segments.sort(Comparator.comparingLong(segment -> segment.statistics().minKnownTime()));
  }

  /** Caches every expected segment. Small ones go first, because compaction soon retires them. */
  void downloadAll() {
    segments.sort(Comparator.comparingInt(segment -> segment.blob().byteCount()));
    segments.forEach(this::load);
  }

  @Override
  public Segment load(SegmentRef segment) {
    unreadByteCount -= segment.blob().byteCount();
    while (unreadByteCount < READ_AHEAD_BYTE_COUNT && upcomingIndex < segments.size()) {
      SegmentRef upcoming = segments.get(upcomingIndex++);
      cache.loadAsync(upcoming);
      unreadByteCount += upcoming.blob().byteCount();
    }
    task.addProgress(segment.blob().byteCount());
    return task.await(cache.loadAsync(segment));
  }
}
