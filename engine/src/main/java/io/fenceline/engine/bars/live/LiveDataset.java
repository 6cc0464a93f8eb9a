package io.fenceline.engine.bars.live;

import io.fenceline.core.Times;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.live.DatasetView.Coverage;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Moves one dataset's segments into its view as their rows become known. Not thread-safe. */
final class LiveDataset {
  /** Rows stay this much longer than a scan needs them, for streams that join a little behind. */
  private static final long RETENTION_MARGIN = 5 * Times.SECOND;

  /** Nothing expires for this long, because the streams of a failed worker join in a series. */
  private static final long RETENTION_AFTER_REBUILD = 5 * Times.SECOND;

  private final String name;
  private final FolderKeys keys;
  private final StringDictionary strings;
  private final List<PendingSegment> pendingSegments = new ArrayList<>();
  private final List<LiveScan> readers = new ArrayList<>();
  private final SegmentAllocator allocator;
  private DatasetView view;
  private long expiryStartTime = Long.MIN_VALUE;

  /** The greatest event time at which a changed record concerns a reader. */
  private long foldedTime = Long.MIN_VALUE;

  LiveDataset(String name, FolderKeys keys, StringDictionary strings, SegmentAllocator allocator) {
    this.name = name;
    this.keys = keys;
    this.strings = strings;
    this.allocator = allocator;
    view = new DatasetView(Coverage.EMPTY, keys, allocator);
  }

  DatasetView getView() {
    return view;
  }

  boolean covers(Coverage required) {
    return view.getCoverage().extend(required).equals(view.getCoverage());
  }

  /** Rebuilds the view as of {@code time}, so that it also covers {@code required}. Atomic. */
  void extendView(Coverage required, long time, List<SegmentRef> manifest, SegmentLoader loader) {
    // A first subscriber, such as a replay, may stay the only one, so it loads no margin.
    Coverage coverage =
        readers.isEmpty()
            ? required
            : view.getCoverage()
                .extend(required.withExpiryTime(subtractMargin(required.expiryTime())));
    var newView = new DatasetView(coverage, keys, allocator);
    manifest.stream()
        .filter(segment -> segment.statistics().minKnownTime() <= time)
        .filter(segment -> segment.statistics().maxEventTime() > coverage.expiryTime())
        .sorted(Comparator.comparingLong(segment -> segment.statistics().maxEventTime()))
        .map(segment -> new PendingSegment(loader.load(segment), Long.MIN_VALUE, keys, strings))
        .forEach(segment -> segment.drainRows(time, newView, newView::addVersions));
    view = newView;
    expiryStartTime = BarRange.addSaturating(time, RETENTION_AFTER_REBUILD);
  }

  void addReader(LiveScan scan) {
    readers.add(scan);
  }

  void removeReader(LiveScan scan) {
    if (readers.remove(scan) && readers.isEmpty()) {
      view = new DatasetView(Coverage.EMPTY, keys, allocator);
    }
  }

  /** Follows the readers' steps and lookbacks, before rows known after {@code time} are applied. */
  void updateBounds(long time) {
    long expiryTime = Long.MAX_VALUE;
    foldedTime = Long.MIN_VALUE;
    for (LiveScan scan : readers) {
      expiryTime = Math.min(expiryTime, subtractMargin(scan.findExpiryTime(name)));
      foldedTime = Math.max(foldedTime, scan.getFoldedTime());
    }
    if (time >= expiryStartTime) {
      view.expireThrough(expiryTime);
    }
  }

  /** Applies the rows known in (afterTime, time], and keeps the later ones pending. */
  void addSegment(Segment segment, long afterTime, long time) {
    var pending = new PendingSegment(segment, afterTime, keys, strings);
    pending.drainRows(time, view, this::applyVersions);
    if (!pending.isEmpty()) {
      pendingSegments.add(pending);
    }
  }

  /** Applies the pending rows that are known by {@code time}. */
  void applyPendingRows(long time) {
    pendingSegments.forEach(segment -> segment.drainRows(time, view, this::applyVersions));
    pendingSegments.removeIf(PendingSegment::isEmpty);
  }

  /** Reports the changes to the readers before the view applies them. */
  private void applyVersions(int[] slots, long[] fields, int versionCount) {
    int fieldCount = view.getPool().getFieldCount();
    for (int index = 0; index < versionCount; index++) {
      long eventTime = fields[index * fieldCount + PagePool.EVENT_TIME];
      if (eventTime <= foldedTime) {
        for (LiveScan scan : readers) {
          scan.markChanged(slots[index], eventTime);
        }
      }
    }
    view.addVersions(slots, fields, versionCount);
  }

  private static long subtractMargin(long expiryTime) {
    return Schedule.subtractSaturating(expiryTime, RETENTION_MARGIN);
  }
}
