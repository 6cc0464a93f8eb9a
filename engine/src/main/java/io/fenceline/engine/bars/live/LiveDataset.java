package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.DatasetView.Coverage;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Moves one dataset's segments into its view as their rows become known. Not thread-safe. */
final class LiveDataset {
  private final String name;
  private final ShardKeys keys;
  private final StringDictionary strings;
  private final List<PendingSegment> pendingSegments = new ArrayList<>();
  private final List<LiveScan> readers = new ArrayList<>();
  private final SegmentAllocator allocator;
  private DatasetView view;

  LiveDataset(String name, ShardKeys keys, StringDictionary strings, SegmentAllocator allocator) {
    this.name = name;
    this.keys = keys;
    this.strings = strings;
    this.allocator = allocator;
    view = new DatasetView(Coverage.EMPTY, keys, allocator);
  }

  DatasetView getView() {
    return view;
  }

  /** Adds the rows of {@code segment} that become known after {@code afterTime}. */
  void addSegment(Segment segment, long afterTime) {
    pendingSegments.add(new PendingSegment(segment, afterTime, keys, strings));
  }

  /** Rebuilds the view as of {@code time} if it lacks part of {@code required}. Atomic. */
  void extendView(Coverage required, long time, List<SegmentRef> manifest, SegmentLoader loader) {
    Coverage coverage = view.getCoverage().extend(required);
    if (coverage.equals(view.getCoverage())) {
      return;
    }
    var newView = new DatasetView(coverage, keys, allocator);
    manifest.stream()
        .filter(segment -> segment.statistics().minKnownTime() <= time)
        .filter(segment -> segment.statistics().maxEventTime() > coverage.expiryTime())
        .sorted(Comparator.comparingLong(segment -> segment.statistics().maxEventTime()))
        .map(segment -> new PendingSegment(loader.load(segment), Long.MIN_VALUE, keys, strings))
        .forEach(segment -> segment.drainRows(time, newView, newView::addVersion));
    // A scan subtracts a revised record from its summary before the next flush.
    newView.flush();
    view = newView;
  }

  void addReader(LiveScan scan) {
    readers.add(scan);
  }

  void removeReader(LiveScan scan) {
    if (readers.remove(scan) && readers.isEmpty()) {
      view = new DatasetView(Coverage.EMPTY, keys, allocator);
    }
  }

  /** Applies the loaded rows that are known by {@code time}, and reports them to the readers. */
  void applyRows(long time) {
    view.expireThrough(findExpiryTime());
    long releasedTime =
        readers.stream().mapToLong(LiveScan::getReleasedTime).max().orElse(Long.MIN_VALUE);
    PendingSegment.VersionSink sink =
        (slot, fields) -> {
          if (fields[KeyRecords.EVENT_TIME] <= releasedTime) {
            readers.forEach(scan -> scan.markChanged(slot, fields[KeyRecords.EVENT_TIME]));
          }
          view.addVersion(slot, fields);
        };
    pendingSegments.forEach(segment -> segment.drainRows(time, view, sink));
    pendingSegments.removeIf(PendingSegment::isEmpty);
  }

  private long findExpiryTime() {
    return readers.stream()
        .mapToLong(scan -> scan.findExpiryTime(name))
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
