package io.fenceline.core.segment;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An equi-depth histogram of the delays from the event times of a segment's records to the known
 * times of their first versions in that segment. Each bucket keeps an event time, so that one
 * histogram gives the lateness against the bars of any schedule.
 *
 * @param recordCount an estimate of the number of records, of which each bucket has an equal share
 * @param buckets by ascending delay
 */
public record DelayHistogram(int recordCount, List<Bucket> buckets) {
  private static final int MAX_BUCKET_COUNT = 16;
  private static final int SAMPLE_COUNT = 1_024;

  /** The sampled record with the greatest delay in a bucket. */
  public record Bucket(long eventTime, long knownTime) {
    private double getDelay() {
      return (double) knownTime - eventTime;
    }
  }

  /** Reads only a sample of the rows, and always the same one. */
  public static DelayHistogram of(Segment segment) {
    List<Bucket> records =
        IntStream.of(FirstVersions.sampleRows(segment, SAMPLE_COUNT))
            .filter(row -> !segment.getDeletedRows().contains(row))
            .mapToObj(
                row -> new Bucket(segment.getEventTimes().get(row), segment.getKnownTime(row)))
            .sorted(Comparator.comparingDouble(Bucket::getDelay))
            .toList();
    int bucketCount = Math.min(MAX_BUCKET_COUNT, records.size());
    long rowCount = segment.getStatistics().rowCount();
    return new DelayHistogram(
        (int) (rowCount * records.size() / Math.clamp(rowCount, 1, SAMPLE_COUNT)),
        IntStream.rangeClosed(1, bucketCount)
            .mapToObj(number -> records.get(Math.ceilDiv(number * records.size(), bucketCount) - 1))
            .toList());
  }
}
