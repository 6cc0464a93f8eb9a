package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.DelayHistogram;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** The delays of a dataset's records, from its segments' {@link DelayHistogram}s. Immutable. */
final class DatasetDelays {
  /** {@code scale} is 1 unless the segment stands for others that were not read. */
  private record Part(SegmentStatistics statistics, DelayHistogram histogram, double scale) {}

  /** {@code recordCount} records that are known about {@code nanos} after their bar's end. */
  private record Lateness(long eventTime, long nanos, double recordCount) {}

  private final DatasetInfo dataset;
  private final List<Part> parts = new ArrayList<>();

  /**
   * {@code summarizer} reads the segments without a histogram: feed batches, and those of releases
   * before 0.6.0. It is applied only to a sample if they are large.
   */
  DatasetDelays(
      DatasetInfo dataset,
      List<SegmentRef> segments,
      Function<List<SegmentRef>, List<SegmentTimes>> summarizer) {
    this.dataset = dataset;
    var others = new ArrayList<SegmentRef>();
    for (SegmentRef segment : segments) {
      DelayHistogram histogram = segment.statistics().delays();
      if (histogram == null) {
        others.add(segment);
      } else {
        parts.add(new Part(segment.statistics(), histogram, 1));
      }
    }
    DatasetTimes.Selection selection = DatasetTimes.selectSummarized(others, summarizer);
    List<SegmentTimes> summaries = summarizer.apply(selection.segments());
    double rowCount = others.stream().mapToLong(each -> each.statistics().rowCount()).sum();
    for (int index = 0; index < summaries.size(); index++) {
      SegmentStatistics statistics = selection.segments().get(index).statistics();
      double scale =
          selection.isComplete() ? 1 : rowCount / summaries.size() / statistics.rowCount();
      parts.add(new Part(statistics, summaries.get(index).delays(), scale));
    }
  }

  /** Tells whether a record that is known {@code lateness} after its bar's end is late. */
  static boolean isOverOneBarLate(Schedule schedule, long lateness) {
    return lateness > (double) schedule.getDelay() + schedule.getBarDuration();
  }

  /**
   * Returns the median time from a bar's end until its records are known, if most records become
   * known more than one bar after their bar's end plus the delay.
   */
  OptionalLong findUsualLateness(Schedule schedule) {
    var buckets = new ArrayList<Lateness>();
    var latePartBuckets = new ArrayList<Lateness>();
    var onTimeParts = new ArrayList<Part>();
    Predicate<Lateness> isLate = bucket -> isOverOneBarLate(schedule, bucket.nanos());
    for (Part part : parts) {
      List<Lateness> measured = measureBuckets(part, schedule);
      if (2 * measured.stream().filter(isLate).count() < measured.size()) {
        onTimeParts.add(part);
        buckets.addAll(measured);
      } else {
        latePartBuckets.addAll(measured);
      }
    }
    // A histogram cannot tell that a row revises a record in another segment. It probably does if
    // other segments have delivered half of the keys on time around its event time.
    LongUnaryOperator onTimeKeyCounts = countKeys(onTimeParts);
    LongUnaryOperator keyCounts = countKeys(parts);
    long maxKeyCount = dataset.statistics().estimateKeyCount();
    latePartBuckets.removeIf(
        isLate.and(bucket ->
            2 * onTimeKeyCounts.applyAsLong(bucket.eventTime())
                >= Math.min(maxKeyCount, keyCounts.applyAsLong(bucket.eventTime()))));
    buckets.addAll(latePartBuckets);
    return findMedian(buckets).stream().filter(isLate).mapToLong(Lateness::nanos).findFirst();
  }

  /** Returns the lower one of two medians. */
  private static Optional<Lateness> findMedian(List<Lateness> buckets) {
    // The tolerance absorbs the rounding of the shares, so that exactly half is not a majority.
    double remainingCount = 0.499_999 * buckets.stream().mapToDouble(Lateness::recordCount).sum();
    for (Lateness bucket :
        buckets.stream().sorted(Comparator.comparingLong(Lateness::nanos)).toList()) {
      remainingCount -= bucket.recordCount();
      if (remainingCount <= 0) {
        return Optional.of(bucket);
      }
    }
    return Optional.empty();
  }

  /** Omits the buckets outside the schedule's bars. */
  private List<Lateness> measureBuckets(Part part, Schedule schedule) {
    List<DelayHistogram.Bucket> buckets = part.histogram().buckets();
    var result = new ArrayList<Lateness>();
    for (DelayHistogram.Bucket bucket : buckets) {
      long bar = schedule.findBar(bucket.eventTime());
      if (bar >= schedule.getFirstBar() && bar <= schedule.getLastBar()) {
        boolean isFeedStart =
            dataset.isLive()
                && DelayChecker.isFeedStart(
                    dataset.statistics().minKnownTime(), bucket.eventTime(), bucket.knownTime());
        result.add(
            new Lateness(
                bucket.eventTime(),
                isFeedStart ? 0 : bucket.knownTime() - schedule.getBarEnd(bar),
                part.scale() * part.histogram().recordCount() / buckets.size()));
      }
    }
    return result;
  }

  /** Maps an event time to the sum of the key counts of the parts whose range contains it. */
  private static LongUnaryOperator countKeys(List<Part> parts) {
    NavigableMap<Long, Long> counts = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (Part part : parts) {
      SegmentStatistics statistics = part.statistics();
      counts.merge(statistics.minEventTime(), (long) statistics.keyCount(), Long::sum);
      counts.merge(statistics.maxEventTime() + 1, (long) -statistics.keyCount(), Long::sum);
    }
    long sum = 0;
    for (Map.Entry<Long, Long> entry : counts.entrySet()) {
      sum += entry.getValue();
      entry.setValue(sum);
    }
    return eventTime -> counts.floorEntry(eventTime).getValue();
  }
}
