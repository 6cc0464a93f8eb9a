package io.fenceline.engine.bars.live;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.live.DatasetView.Coverage;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves one dataset's segments into its view as their rows become known. Guarded by the {@link
 * AggregatorLock}.
 */
final class LiveDataset {
  /** Rows stay this much longer than a scan needs them, for streams that join a little behind. */
  private static final long RETENTION_MARGIN = 5 * Times.SECOND;

  /** Nothing expires for this long, because the streams of a failed worker join in a series. */
  private static final long RETENTION_AFTER_REBUILD = 5 * Times.SECOND;

  private final String name;
  private final AggregatorKeys keys;
  private final AggregatorStrings strings;
  private final List<PendingSegment> pendingSegments = new ArrayList<>();
  private final List<LiveScan> readers = new ArrayList<>();
  private final SegmentAllocator allocator;

  /** What the joins in progress will read. */
  private final List<Coverage> retainedCoverages = new ArrayList<>();

  private DatasetView view;
  private @Nullable ViewLoader nextViewLoader;
  private long expiryStartTime = Long.MIN_VALUE;

  /** The greatest event time at which a changed record concerns a reader. */
  private long foldedTime = Long.MIN_VALUE;

  LiveDataset(
      String name, AggregatorKeys keys, AggregatorStrings strings, SegmentAllocator allocator) {
    this.name = name;
    this.keys = keys;
    this.strings = strings;
    this.allocator = allocator;
    view = new DatasetView(Coverage.EMPTY, keys, allocator);
  }

  String getName() {
    return name;
  }

  DatasetView getView() {
    return view;
  }

  boolean covers(Coverage required) {
    return view.getCoverage().extend(required).equals(view.getCoverage());
  }

  /** Keeps the view from dropping any part of {@code coverage}, until {@link #releaseRows}. */
  void retainRows(Coverage coverage) {
    retainedCoverages.add(coverage);
  }

  void releaseRows(Coverage coverage) {
    retainedCoverages.remove(coverage);
    dropUnusedView();
  }

  /**
   * Returns the loader of a view that covers both the current one and {@code required}. It gets the
   * rows known after {@code time} until {@link #endLoad}.
   */
  ViewLoader startLoad(Coverage required, ViewLoader.Recording recording, long time) {
    // A first subscriber, such as a replay, may stay the only one, so it loads no margin.
    Coverage current = view.getCoverage();
    Coverage coverage =
        current.equals(Coverage.EMPTY)
            ? required
            : current.extend(required.withExpiryTime(subtractMargin(required.expiryTime())));
    var nextView = new DatasetView(coverage, keys, allocator);
    nextViewLoader = new ViewLoader(nextView, keys, strings, recording, time);
    return nextViewLoader;
  }

  /** Switches to {@code loadedView}, which is as of {@code time} like the current view. */
  void replaceView(DatasetView loadedView, long time) {
    view = loadedView;
    expiryStartTime = BarRange.addSaturating(time, RETENTION_AFTER_REBUILD);
  }

  void endLoad() {
    nextViewLoader = null;
  }

  void addReader(LiveScan scan) {
    readers.add(scan);
  }

  void removeReader(LiveScan scan) {
    readers.remove(scan);
    dropUnusedView();
  }

  /** Follows the readers' steps and lookbacks, before rows known after {@code time} are applied. */
  void updateBounds(long time) {
    long expiryTime = Long.MAX_VALUE;
    foldedTime = Long.MIN_VALUE;
    for (LiveScan scan : readers) {
      expiryTime = Math.min(expiryTime, subtractMargin(scan.findExpiryTime(name)));
      foldedTime = Math.max(foldedTime, scan.getFoldedTime());
    }
    for (Coverage coverage : retainedCoverages) {
      expiryTime = Math.min(expiryTime, subtractMargin(coverage.expiryTime()));
    }
    if (time >= expiryStartTime) {
      view.expireThrough(expiryTime);
    }
  }

  /** Applies the rows known in (afterTime, time], and keeps the later ones pending. */
  void addSegment(Segment segment, long afterTime, long time) {
    var pending = new PendingSegment(segment, afterTime, keys, strings);
    applyRows(pending, afterTime, time);
    if (!pending.isEmpty()) {
      pendingSegments.add(pending);
    }
  }

  /** Applies the pending rows, which are known after {@code afterTime}, through {@code time}. */
  void applyPendingRows(long afterTime, long time) {
    pendingSegments.forEach(segment -> applyRows(segment, afterTime, time));
    pendingSegments.removeIf(PendingSegment::isEmpty);
  }

  private void applyRows(PendingSegment pending, long afterTime, long time) {
    if (nextViewLoader != null && pending.hasRowsKnownBy(time)) {
      nextViewLoader.addToBacklog(pending.getSegment(), afterTime, time);
    }
    pending.drainRows(time, view, this::applyVersions);
  }

  private void dropUnusedView() {
    if (readers.isEmpty() && retainedCoverages.isEmpty()) {
      view = new DatasetView(Coverage.EMPTY, keys, allocator);
    }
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
