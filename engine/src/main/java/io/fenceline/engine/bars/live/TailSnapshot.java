package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each key's last versions in some segments, none of which has an event time after {@code endTime}.
 *
 * <p>Invariant: of those segments, {@code rows} hold every version of key {@code k} with an event
 * time after {@code completeAfterTimes[k]}. A key that {@code rows} lack has no version in them.
 *
 * @param segmentIds the {@link Recording#identifySegment} of those segments, ascending
 * @param rows null if it stands for no segment, or if they have too many keys to be of use
 */
@SuppressWarnings("ArrayRecordComponent") // It is sent between workers, and never compared.
public record TailSnapshot(
    long endTime, long[] segmentIds, @Nullable EncodedSegment rows, long[] completeAfterTimes) {
  private static final int MAX_DOWNLOAD_COUNT = 12;

  /** These many are read one by one, so that the others need not be downloaded in vain. */
  private static final int FIRST_SEGMENT_COUNT = 3;

  /** Combines {@code candidates} with those of {@code segments} that end by {@code endTime}. */
  static TailSnapshot merge(
      long endTime,
      List<TailSnapshot> candidates,
      List<SegmentRef> segments,
      SegmentLoader loader) {
    // A base that adds nothing would only repeat rows.
    List<TailSnapshot> bases = new ArrayList<>();
    for (TailSnapshot candidate : candidates) {
      if (bases.stream().noneMatch(base -> base.includesSnapshot(candidate))) {
        bases.add(candidate);
      }
    }
    List<SegmentRef> included =
        segments.stream().filter(each -> each.statistics().maxEventTime() <= endTime).toList();
    for (TailSnapshot base : bases) {
      if (base.hasTooManyKeys() || included.stream().allMatch(base::includesSegment)) {
        return base.endTime == endTime
            ? base
            : new TailSnapshot(endTime, base.segmentIds, base.rows, base.completeAfterTimes);
      }
    }
    List<SegmentRef> missing =
        included.stream()
            .filter(segment -> bases.stream().noneMatch(base -> base.includesSegment(segment)))
            .sorted(Comparator.comparingLong(segment -> segment.statistics().maxEventTime()))
            .toList();
    // With the newest segments first, most of the others have no row to add.
    var builder = new TailBuilder();
    boolean isComplete =
        tryAddSegments(builder, missing.reversed().stream().limit(FIRST_SEGMENT_COUNT), 1, loader)
            && tryAddSegments(
                builder,
                missing.reversed().stream().skip(FIRST_SEGMENT_COUNT),
                MAX_DOWNLOAD_COUNT,
                loader)
            && bases.stream().allMatch(builder::tryAddSnapshot);
    long[] ids =
        LongStream.concat(
                bases.stream().flatMapToLong(base -> Arrays.stream(base.segmentIds)),
                missing.stream().mapToLong(Recording::identifySegment))
            .sorted()
            .distinct()
            .toArray();
    return isComplete
        ? builder.buildSnapshot(endTime, ids)
        : new TailSnapshot(endTime, ids, null, new long[0]);
  }

  private static boolean tryAddSegments(
      TailBuilder builder, Stream<SegmentRef> segments, int downloadCount, SegmentLoader loader) {
    return segments
        .gather(Gatherers.mapConcurrent(downloadCount, each -> builder.loadIfNeeded(each, loader)))
        .flatMap(Optional::stream)
        .allMatch(builder::tryAddSegment);
  }

  boolean includesSegment(SegmentRef segment) {
    return Arrays.binarySearch(segmentIds, Recording.identifySegment(segment)) >= 0;
  }

  private boolean includesSnapshot(TailSnapshot other) {
    return Arrays.stream(other.segmentIds).allMatch(id -> Arrays.binarySearch(segmentIds, id) >= 0);
  }

  private boolean hasTooManyKeys() {
    return rows == null && segmentIds.length > 0;
  }
}
