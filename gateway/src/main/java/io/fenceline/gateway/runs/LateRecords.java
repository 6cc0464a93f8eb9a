package io.fenceline.gateway.runs;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.DelayHistogram;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.gateway.runs.SegmentTimes.Sample;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds in {@code samples} the records that miss the delay of their bar. */
record LateRecords(Schedule schedule, List<Sample> samples) {
  /** Any feed has a few late records, so a smaller fraction gets no note. */
  private static final double MIN_NOTED_FRACTION = 0.1;

  private static final int MIN_SAMPLE_COUNT = 30;

  /** A key is usually late if it has this many samples, and all are late. */
  private static final int MIN_KEY_SAMPLE_COUNT = 8;

  /** A histogram's own sample can miss this fraction of a segment's records. */
  private static final double MAX_UNSAMPLED_FRACTION = 1.0 / 256;

  /**
   * Tells from their statistics whether {@code segments} can have enough late records for a note,
   * if all of those are in ({@code startTime}, {@code endTime}].
   */
  static boolean canBeNoted(
      List<SegmentRef> segments, Schedule schedule, long startTime, long endTime) {
    double lateCount = 0;
    double rangeCount = 0;
    for (SegmentRef segment : segments) {
      SegmentStatistics statistics = segment.statistics();
      if ((double) statistics.maxKnownTime() - statistics.minEventTime() > schedule.getDelay()) {
        lateCount += statistics.rowCount() * estimateMaxLateFraction(statistics.delays(), schedule);
      }
      double overlap =
          (double) Math.min(endTime, statistics.maxEventTime())
              - Math.max(startTime, statistics.minEventTime());
      double duration = (double) statistics.maxEventTime() - statistics.minEventTime();
      rangeCount += statistics.rowCount() * (duration == 0 ? 1 : Math.max(0, overlap) / duration);
    }
    return lateCount > MIN_NOTED_FRACTION * rangeCount;
  }

  private static double estimateMaxLateFraction(
      @Nullable DelayHistogram histogram, Schedule schedule) {
    if (histogram == null || histogram.buckets().isEmpty()) {
      return 1;
    }
    long lateCount =
        histogram.buckets().stream()
            .filter(bucket -> {
              long bar = schedule.findBar(bucket.eventTime());
              return bar >= schedule.getFirstBar()
                  && bar <= schedule.getLastBar()
                  && (double) bucket.knownTime() - schedule.getBarEnd(bar) > schedule.getDelay();
            })
            .count();
    return Math.max(MAX_UNSAMPLED_FRACTION, (double) lateCount / histogram.buckets().size());
  }

  /** Returns a note if many more than {@code knownFraction} are late, or all of one key. */
  Optional<String> describeRecords(String inputName, double knownFraction) {
    List<Sample> late = samples.stream().filter(this::isLate).toList();
    double fraction = (double) late.size() / samples.size();
    if (fraction - knownFraction >= MIN_NOTED_FRACTION && hasEnoughSamples()) {
      return Optional.of(formatShare(fraction, inputName, late));
    }
    if (late.isEmpty() || knownFraction > 0.5) {
      return Optional.empty();
    }
    return samples.stream()
        .distinct()
        .collect(groupingBy(Sample::key, TreeMap::new, toList()))
        .values()
        .stream()
        .filter(
            ofKey -> ofKey.size() >= MIN_KEY_SAMPLE_COUNT && ofKey.stream().allMatch(this::isLate))
        .findFirst()
        .map(ofKey ->
            formatNote(
                "The sampled records of key '%s'".formatted(ofKey.getFirst().key()),
                inputName,
                ofKey));
  }

  /** Returns the reason for a refusal if most records miss the delay by less than a bar. */
  Optional<String> describeShortDelay(String inputName) {
    List<Sample> nearMisses =
        samples.stream()
            .filter(sample ->
                isLate(sample)
                    && measureLateness(sample) - schedule.getDelay() < schedule.getBarDuration())
            .toList();
    return 2 * nearMisses.size() > samples.size() && hasEnoughSamples()
        ? Optional.of(
            formatShare((double) nearMisses.size() / samples.size(), inputName, nearMisses))
        : Optional.empty();
  }

  private boolean hasEnoughSamples() {
    return samples.stream().distinct().count() >= MIN_SAMPLE_COUNT;
  }

  private String formatShare(double fraction, String inputName, List<Sample> late) {
    return formatNote(
        "About %d%% of the records".formatted(Math.round(100 * fraction)), inputName, late);
  }

  /** The delay is that of the 90th percentile, so that a few stragglers do not set it. */
  private String formatNote(String subject, String inputName, List<Sample> late) {
    long[] latenesses = late.stream().mapToLong(this::measureLateness).sorted().toArray();
    return "%s of '%s' in the run's range were known too late for their own bar, so the flow does not see them in it; 'delay %s' covers most of them"
        .formatted(
            subject, inputName, DelayChecker.formatDelay(latenesses[latenesses.length * 9 / 10]));
  }

  private boolean isLate(Sample sample) {
    return measureLateness(sample) > schedule.getDelay();
  }

  private long measureLateness(Sample sample) {
    return sample.knownTime() - schedule.getBarEnd(schedule.findBar(sample.eventTime()));
  }
}
