package io.fenceline.worker.input;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.flow.plan.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Lists the windows of an input flow that a stream has received, so that its aggregator can free
 * their rows and read them again on demand. Not thread-safe.
 */
public final class FlowRecording {
  /** The segment that still grows, and the one before it. */
  private static final int UNARCHIVED_SEGMENT_COUNT = 2;

  private final Upstream upstream;
  private final List<SegmentRef> segments = new ArrayList<>();
  private boolean hasNewSegment;

  public FlowRecording(Upstream upstream) {
    this.upstream = upstream;
  }

  /** Adds the next windows, to the last segment if that has room. */
  public void addSegment(SegmentRef segment) {
    if (!segments.isEmpty()) {
      long start = segments.getLast().statistics().minOrdinal();
      long end = segment.statistics().maxOrdinal() + 1;
      long byteCount = (long) segments.getLast().blob().byteCount() + segment.blob().byteCount();
      if (byteCount <= FlowSegments.TARGET_BYTE_COUNT
          && end - start <= FlowSegments.MAX_PUBLICATION_COUNT) {
        var origin = new FlowOrigin(upstream.getFlowId(), null, null);
        segments.set(
            segments.size() - 1,
            FlowSegments.createReference(
                upstream.getSchedule(), origin, start, end, (int) byteCount));
        return;
      }
    }
    segments.add(segment);
    hasNewSegment = true;
  }

  /** Returns the windows that end after {@code expiryTime}, if more are archived than last time. */
  public Optional<Recording> pollRecording(long expiryTime) {
    if (!hasNewSegment) {
      return Optional.empty();
    }
    hasNewSegment = false;
    segments.removeIf(segment -> segment.statistics().maxEventTime() <= expiryTime);
    int archivedCount = segments.size() - UNARCHIVED_SEGMENT_COUNT;
    if (archivedCount <= 0) {
      return Optional.empty();
    }
    long archivedTime = segments.get(archivedCount - 1).statistics().maxKnownTime();
    return Optional.of(new Recording(List.copyOf(segments), archivedTime, KeyTails.NONE));
  }
}
