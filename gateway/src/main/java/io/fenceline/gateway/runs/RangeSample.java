package io.fenceline.gateway.runs;

import io.fenceline.core.segment.FirstVersions;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.gateway.runs.SegmentTimes.Sample;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A sample of the {@code rowCount} rows that one segment has in a range of event times. */
record RangeSample(long rowCount, List<Sample> samples) {
  private static final int SAMPLE_COUNT = 512;
  private static final int MAX_SEGMENT_COUNT = 32;
  private static final long SAMPLED_BYTE_COUNT = 16 << 20;
  private static final int BUFFER_ROW_COUNT = 2_048;

  /** Selects evenly spaced segments, as many as a submission can afford to read. */
  static List<SegmentRef> selectSegments(List<SegmentRef> segments) {
    long byteCount = segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum();
    long affordableCount = SAMPLED_BYTE_COUNT * segments.size() / Math.max(1, byteCount);
    int count = Math.min(segments.size(), Math.clamp(affordableCount, 2, MAX_SEGMENT_COUNT));
    return IntStream.range(0, count)
        .mapToObj(index -> segments.get((2 * index + 1) * segments.size() / (2 * count)))
        .toList();
  }

  /** Samples the first versions whose event times are in ({@code startTime}, {@code endTime}]. */
  static RangeSample sampleSegment(Segment segment, long startTime, long endTime) {
    int segmentRowCount = segment.getStatistics().rowCount();
    var rows = new IntArrayList();
    long[] eventTimes = new long[BUFFER_ROW_COUNT];
    for (int fromRow = 0; fromRow < segmentRowCount; fromRow += BUFFER_ROW_COUNT) {
      int count = Math.min(BUFFER_ROW_COUNT, segmentRowCount - fromRow);
      segment.getEventTimes().read(fromRow, fromRow + count, eventTimes, 0);
      for (int index = 0; index < count; index++) {
        if (eventTimes[index] > startTime && eventTimes[index] <= endTime) {
          rows.add(fromRow + index);
        }
      }
    }
    return new RangeSample(
        rows.size(),
        SegmentTimes.readSamples(
            segment, FirstVersions.sampleRows(segment, rows.size(), rows::getInt, SAMPLE_COUNT)));
  }

  /** Returns samples that each stand for about equally many rows. */
  static List<Sample> mergeSamples(List<RangeSample> parts) {
    long totalCount = Math.max(1, parts.stream().mapToLong(RangeSample::rowCount).sum());
    var merged = new ArrayList<Sample>();
    for (RangeSample part : parts) {
      DatasetTimes.addSamples(
          merged, part.samples, Math.ceilDiv(SAMPLE_COUNT * part.rowCount, totalCount));
    }
    return merged;
  }
}
