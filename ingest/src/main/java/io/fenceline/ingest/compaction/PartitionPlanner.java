package io.fenceline.ingest.compaction;

import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SegmentStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Divides the rows of a compaction among its new segments, by event time.
 *
 * <p>Rows that are far older than the rest get a segment of their own. Readers select segments by
 * their range of event times, so a few late rows in a large segment would make every reader of the
 * hours before it download and scan all of it.
 *
 * @param maxRowCount the target size of a partition
 */
record PartitionPlanner(int maxRowCount) {
  private static final int MAX_ROW_COUNT = 1 << 20;
  private static final int MAX_CELL_COUNT = 8 << 20;
  private static final int FIXED_FIELD_COUNT = 6;
  private static final int SAMPLE_COUNT = 4_096;
  private static final int LATE_BUCKET_ROW_COUNT = 1 << 15;

  /** Evenly spread times start 0.5 interquartile ranges before their first quartile. */
  private static final double LATE_DISTANCE_IN_QUARTILE_RANGES = 0.625;

  /** The rows of one new segment. See {@link SegmentStatistics#lateLevel}. */
  record Partition(List<SegmentSlice> slices, int lateLevel) {}

  /** Creates a planner whose partitions take at most about 64 MiB when decoded. */
  static PartitionPlanner forSchema(Schema schema) {
    int fieldCount = FIXED_FIELD_COUNT + schema.columns().size();
    return new PartitionPlanner(Math.min(MAX_CELL_COUNT / fieldCount, MAX_ROW_COUNT));
  }

  /**
   * Returns the size from which a segment needs no more compaction. It is below half of {@code
   * maxRowCount}, so that merging smaller segments always leaves fewer of those.
   */
  int getMinFinalRowCount() {
    return maxRowCount * 3 / 8;
  }

  /** Returns each new segment's rows, in event time order. */
  List<Partition> planPartitions(List<Segment> segments) {
    long rowCount = countRows(segments);
    long[] samples = sampleEventTimes(segments);
    List<Partition> partitions = new ArrayList<>();
    long afterTime = rowCount < getMinFinalRowCount() ? Long.MIN_VALUE : findLastLateTime(samples);
    List<SegmentSlice> lateSlices = SegmentSlice.selectRows(segments, Long.MIN_VALUE, afterTime);
    addPartitions(lateSlices, SegmentStatistics.LATE_ROWS, partitions);
    long otherRowCount = rowCount - SegmentSlice.countRows(lateSlices);
    addRanges(
        segments, afterTime, chooseEndTimes(samples, afterTime, otherRowCount), 0, partitions);
    return partitions;
  }

  /** Divides segments of late rows into small buckets. A single bucket is merged again later. */
  static List<Partition> planLateBuckets(List<Segment> segments) {
    var planner = new PartitionPlanner(LATE_BUCKET_ROW_COUNT);
    long[] endTimes =
        planner.chooseEndTimes(sampleEventTimes(segments), Long.MIN_VALUE, countRows(segments));
    int lateLevel =
        endTimes.length == 1 ? SegmentStatistics.LATE_ROWS : SegmentStatistics.LATE_BUCKET;
    List<Partition> partitions = new ArrayList<>();
    planner.addRanges(segments, Long.MIN_VALUE, endTimes, lateLevel, partitions);
    return partitions;
  }

  private void addRanges(
      List<Segment> segments,
      long startTime,
      long[] endTimes,
      int lateLevel,
      List<Partition> partitions) {
    long afterTime = startTime;
    for (long throughTime : endTimes) {
      addPartitions(
          SegmentSlice.selectRows(segments, afterTime, throughTime), lateLevel, partitions);
      afterTime = throughTime;
    }
  }

  private static long countRows(List<Segment> segments) {
    return segments.stream().mapToLong(each -> each.getStatistics().rowCount()).sum();
  }

  /** Adds one partition, or several if equal event times have made it too large. */
  private void addPartitions(List<SegmentSlice> slices, int lateLevel, List<Partition> partitions) {
    SegmentSlice.groupSlices(slices, 2 * maxRowCount)
        .forEach(group -> partitions.add(new Partition(group, lateLevel)));
  }

  /** Returns the times that divide the {@code rowCount} rows after {@code afterTime} evenly. */
  private long[] chooseEndTimes(long[] samples, long afterTime, long rowCount) {
    long[] times = Arrays.stream(samples).filter(time -> time > afterTime).toArray();
    long[] endTimes = new long[(int) Math.ceilDiv(rowCount, maxRowCount)];
    Arrays.setAll(endTimes, index -> times[(index + 1) * (times.length - 1) / endTimes.length]);
    endTimes[endTimes.length - 1] = Long.MAX_VALUE;
    return endTimes;
  }

  private static long findLastLateTime(long[] samples) {
    long firstQuartile = samples[samples.length / 4];
    double quartileRange = (double) samples[samples.length * 3 / 4] - (double) firstQuartile;
    double fence = (double) firstQuartile - LATE_DISTANCE_IN_QUARTILE_RANGES * quartileRange;
    return Math.min((long) fence, firstQuartile - 1);
  }

  /** Returns the event times of evenly spaced rows, ascending. */
  private static long[] sampleEventTimes(List<Segment> segments) {
    int stride = (int) Math.ceilDiv(countRows(segments), SAMPLE_COUNT);
    LongStream.Builder samples = LongStream.builder();
    int row = 0;
    for (Segment segment : segments) {
      for (; row < segment.getStatistics().rowCount(); row += stride) {
        samples.add(segment.getEventTimes().get(row));
      }
      row -= segment.getStatistics().rowCount();
    }
    return samples.build().sorted().toArray();
  }
}
