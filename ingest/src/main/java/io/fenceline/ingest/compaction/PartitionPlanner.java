package io.fenceline.ingest.compaction;

import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentSlice;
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

  /** Evenly spread times start 0.5 interquartile ranges before their first quartile. */
  private static final double LATE_DISTANCE_IN_QUARTILE_RANGES = 0.625;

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
  List<List<SegmentSlice>> planPartitions(List<Segment> segments) {
    long rowCount = segments.stream().mapToLong(each -> each.getStatistics().rowCount()).sum();
    long[] samples = sampleEventTimes(segments, (int) Math.ceilDiv(rowCount, SAMPLE_COUNT));
    List<List<SegmentSlice>> partitions = new ArrayList<>();
    long afterTime = findLastLateTime(samples);
    List<SegmentSlice> lateSlices = SegmentSlice.selectRows(segments, Long.MIN_VALUE, afterTime);
    if (rowCount - SegmentSlice.countRows(lateSlices) >= getMinFinalRowCount()) {
      addPartitions(lateSlices, partitions);
      rowCount -= SegmentSlice.countRows(lateSlices);
    } else {
      afterTime = Long.MIN_VALUE;
    }
    for (long throughTime : chooseEndTimes(samples, afterTime, rowCount)) {
      addPartitions(SegmentSlice.selectRows(segments, afterTime, throughTime), partitions);
      afterTime = throughTime;
    }
    return partitions;
  }

  /** Adds one partition, or several if equal event times have made it too large. */
  private void addPartitions(List<SegmentSlice> slices, List<List<SegmentSlice>> partitions) {
    partitions.addAll(SegmentSlice.groupSlices(slices, 2 * maxRowCount));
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

  /** Returns the event time of every {@code stride}th row, ascending. */
  private static long[] sampleEventTimes(List<Segment> segments, int stride) {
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
