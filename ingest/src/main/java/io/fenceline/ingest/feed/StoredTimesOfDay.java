package io.fenceline.ingest.feed;

import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Tells a feed of timestamps, whose batch can have only midnights, from one whose dates are written
 * as midnights. It examines a sample of the dataset. Thread-safe.
 */
public final class StoredTimesOfDay {
  private static final int MAX_SAMPLED_SEGMENT_COUNT = 1_024;
  private static final int MAX_LOADED_SEGMENT_COUNT = 4;
  private static final long DAYLIGHT_SAVING_NANOS = Duration.ofHours(1).toNanos();

  private StoredTimesOfDay() {}

  /** Tells whether a stored event time has another time of day than {@code midnight}. */
  public static boolean hasOtherTime(IngestContext context, String dataset, long midnight) {
    LongPredicate isOtherTime =
        time -> {
          long difference =
              Math.abs(Math.floorMod(time, Times.DAY) - Math.floorMod(midnight, Times.DAY));
          long distance = Math.min(difference, Times.DAY - difference);
          return distance != 0 && distance != DAYLIGHT_SAVING_NANOS;
        };
    SegmentFilter sample = SegmentFilter.ALL.withSampleSize(MAX_SAMPLED_SEGMENT_COUNT);
    List<SegmentRef> segments =
        context
            .findDataset(dataset)
            .map(DatasetInfo::datasetId)
            .map(id -> context.catalog().getManifest(id, sample).segments())
            .orElse(List.of());
    return segments.stream()
            .map(SegmentRef::statistics)
            .anyMatch(each ->
                isOtherTime.test(each.minEventTime()) || isOtherTime.test(each.maxEventTime()))
        || segments.reversed().stream()
            .filter(each -> each.statistics().minEventTime() < each.statistics().maxEventTime())
            .limit(MAX_LOADED_SEGMENT_COUNT)
            .map(each -> context.loadSegment(each).readBatch())
            .anyMatch(
                rows -> Arrays.stream(rows.eventTimes(), 0, rows.rowCount()).anyMatch(isOtherTime));
  }
}
