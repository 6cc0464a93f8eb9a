package io.fenceline.gateway.runs;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.gateway.runs.SegmentTimes.Sample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * When a dataset's records happened and became known, from a bounded number of its segments.
 *
 * @param samples records that each stand for about equally many others
 * @param firstKnownTimes the least known time of each event time. It is null for a dataset with too
 *     many event times, such as ticks
 */
record DatasetTimes(List<Sample> samples, @Nullable NavigableMap<Long, Long> firstKnownTimes) {
  private static final int MIN_SAMPLED_SEGMENT_COUNT = 3;
  private static final int MAX_SAMPLED_SEGMENT_COUNT = 64;
  private static final long SAMPLED_BYTE_COUNT = 16 << 20;
  static final int SAMPLE_COUNT = 2_048;
  static final long MAX_SCANNED_BYTE_COUNT = 1 << 30;
  static final int MAX_SCANNED_SEGMENT_COUNT = 4_096;
  private static final int MAX_EVENT_TIME_COUNT = 1 << 16;

  /** Unless it is complete, each of its segments stands for equally many rows, and can repeat. */
  record Selection(List<SegmentRef> segments, boolean isComplete) {}

  static DatasetTimes summarizeDataset(
      List<SegmentRef> segments, Function<List<SegmentRef>, List<SegmentTimes>> summarizer) {
    if (segments.isEmpty()) {
      return new DatasetTimes(List.of(), null);
    }
    Selection selection = selectSummarized(segments, summarizer);
    List<SegmentTimes> summaries = summarizer.apply(selection.segments());
    return selection.isComplete() ? mergeAll(summaries) : mergeSamples(summaries);
  }

  /** Selects all of {@code segments} if they are small or share event times, or else a sample. */
  static Selection selectSummarized(
      List<SegmentRef> segments, Function<List<SegmentRef>, List<SegmentTimes>> summarizer) {
    long byteCount = segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum();
    if (byteCount <= SAMPLED_BYTE_COUNT && segments.size() <= MAX_SAMPLED_SEGMENT_COUNT) {
      return new Selection(segments, true);
    }
    List<SegmentRef> sampled = selectSegments(segments);
    boolean isComplete =
        byteCount <= MAX_SCANNED_BYTE_COUNT
            && segments.size() <= MAX_SCANNED_SEGMENT_COUNT
            && summarizer.apply(sampled).stream().allMatch(SegmentTimes::hasSharedEventTimes);
    return new Selection(isComplete ? segments : sampled, isComplete);
  }

  /** As {@link #summarizeDataset}, but reads only a sample of {@code segments}. */
  static DatasetTimes sampleSegments(
      List<SegmentRef> segments, Function<List<SegmentRef>, List<SegmentTimes>> summarizer) {
    return mergeSamples(
        segments.isEmpty() ? List.of() : summarizer.apply(selectSegments(segments)));
  }

  private static DatasetTimes mergeSamples(List<SegmentTimes> sampled) {
    var samples = new ArrayList<Sample>();
    sampled.forEach(times -> addSamples(samples, times.samples(), SAMPLE_COUNT / sampled.size()));
    return new DatasetTimes(samples, null);
  }

  int estimateByteCount() {
    return 100 * samples.size() + (firstKnownTimes == null ? 0 : 80 * firstKnownTimes.size());
  }

  /** Returns the segments that hold evenly spaced rows, in order of event time. */
  private static List<SegmentRef> selectSegments(List<SegmentRef> segments) {
    long byteCount = segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum();
    int count =
        Math.clamp(
            SAMPLED_BYTE_COUNT * segments.size() / byteCount,
            MIN_SAMPLED_SEGMENT_COUNT,
            MAX_SAMPLED_SEGMENT_COUNT);
    long rowCount = segments.stream().mapToLong(each -> each.statistics().rowCount()).sum();
    var selected = new ArrayList<SegmentRef>();
    long endRow = 0;
    for (SegmentRef segment :
        segments.stream()
            .sorted(Comparator.comparingLong(each -> each.statistics().minEventTime()))
            .toList()) {
      endRow += segment.statistics().rowCount();
      while ((selected.size() + 0.5) * rowCount / count < endRow) {
        selected.add(segment);
      }
    }
    return selected;
  }

  private static DatasetTimes mergeAll(List<SegmentTimes> segments) {
    long rowCount = segments.stream().mapToLong(SegmentTimes::rowCount).sum();
    var samples = new ArrayList<Sample>();
    var firstKnownTimes = new TreeMap<Long, Long>();
    boolean isComplete = true;
    for (SegmentTimes times : segments) {
      addSamples(
          samples, times.samples(), Math.ceilDiv((long) SAMPLE_COUNT * times.rowCount(), rowCount));
      if (isComplete && times.firstKnownTimes() != null) {
        times
            .firstKnownTimes()
            .forEach(
                (eventTime, knownTime) -> firstKnownTimes.merge(eventTime, knownTime, Math::min));
      }
      isComplete &=
          times.firstKnownTimes() != null && firstKnownTimes.size() <= MAX_EVENT_TIME_COUNT;
    }
    return new DatasetTimes(
        samples, isComplete ? Collections.unmodifiableNavigableMap(firstKnownTimes) : null);
  }

  /** Adds {@code count} evenly spaced samples of a segment, which repeat if it has fewer. */
  static void addSamples(List<Sample> target, List<Sample> samples, long count) {
    for (long index = 0; index < count && !samples.isEmpty(); index++) {
      target.add(samples.get((int) (index * samples.size() / count)));
    }
  }
}
