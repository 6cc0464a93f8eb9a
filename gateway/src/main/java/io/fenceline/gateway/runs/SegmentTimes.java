package io.fenceline.gateway.runs;

import io.fenceline.core.segment.DelayHistogram;
import io.fenceline.core.segment.FirstVersions;
import io.fenceline.core.segment.Segment;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A summary of one segment's event and known times that serves every schedule.
 *
 * @param samples the first versions of randomly chosen rows, or of all rows of a small segment
 * @param earliestEventTimes those of the {@link #EARLIEST_ROW_COUNT} earliest rows
 * @param firstKnownTimes the least known time of each event time, or null if there are too many
 */
record SegmentTimes(
    int rowCount,
    List<Sample> samples,
    List<Long> earliestEventTimes,
    @Nullable Long2LongOpenHashMap firstKnownTimes,
    DelayHistogram delays) {
  static final int EARLIEST_ROW_COUNT = 101;
  private static final int SAMPLE_COUNT = 256;
  private static final int MAX_EVENT_TIME_COUNT = 1 << 15;
  private static final int BUFFER_ROW_COUNT = 2_048;

  record Sample(String key, long eventTime, long knownTime) {}

  static SegmentTimes summarizeSegment(Segment segment) {
    int rowCount = segment.getStatistics().rowCount();
    var earliest = new PriorityQueue<Long>(Comparator.reverseOrder());
    long earliestBound = Long.MAX_VALUE;
    var firstKnownTimes = new Long2LongOpenHashMap();
    firstKnownTimes.defaultReturnValue(Long.MAX_VALUE);
    long[] eventTimes = new long[BUFFER_ROW_COUNT];
    long[] knownTimes = new long[BUFFER_ROW_COUNT];
    for (int fromRow = 0; fromRow < rowCount; fromRow += BUFFER_ROW_COUNT) {
      int count = Math.min(BUFFER_ROW_COUNT, rowCount - fromRow);
      segment.getEventTimes().read(fromRow, fromRow + count, eventTimes, 0);
      for (int index = 0; index < count; index++) {
        if (eventTimes[index] < earliestBound) {
          earliest.add(eventTimes[index]);
          if (earliest.size() > EARLIEST_ROW_COUNT) {
            earliestBound = earliest.remove();
          }
        }
      }
      if (firstKnownTimes.size() <= MAX_EVENT_TIME_COUNT) {
        segment.readKnownTimes(fromRow, fromRow + count, eventTimes, knownTimes, 0);
        for (int index = 0; index < count; index++) {
          if (knownTimes[index] < firstKnownTimes.get(eventTimes[index])) {
            firstKnownTimes.put(eventTimes[index], knownTimes[index]);
          }
        }
      }
    }
    return new SegmentTimes(
        rowCount,
        readSamples(segment, FirstVersions.sampleRows(segment, SAMPLE_COUNT)),
        List.copyOf(earliest),
        firstKnownTimes.size() <= MAX_EVENT_TIME_COUNT ? firstKnownTimes : null,
        Objects.requireNonNullElseGet(
            segment.getStatistics().delays(), () -> DelayHistogram.of(segment)));
  }

  /** Returns whether many rows share each event time, as in a table of daily prices. */
  boolean hasSharedEventTimes() {
    return firstKnownTimes != null && firstKnownTimes.size() <= rowCount / 2;
  }

  int estimateByteCount() {
    return 100 * samples.size()
        + 40 * delays.buckets().size()
        + 24 * earliestEventTimes.size()
        + (firstKnownTimes == null ? 0 : 32 * firstKnownTimes.size());
  }

  /**
   * Selects the samples whose key and event time {@code segment} has with an earlier known time.
   */
  static List<Sample> selectRevisions(Segment segment, List<Sample> samples) {
    var revisions = new ArrayList<Sample>();
    samples.stream()
        .collect(Collectors.groupingBy(Sample::key, Collectors.groupingBy(Sample::eventTime)))
        .forEach((key, samplesByTime) -> {
          int keyIndex = segment.getKeys().findIndex(key);
          if (keyIndex < 0) {
            return;
          }
          for (int row = segment.getKeyStart(keyIndex);
              row < segment.getKeyStart(keyIndex + 1);
              row++) {
            for (Sample sample :
                samplesByTime.getOrDefault(segment.getEventTimes().get(row), List.of())) {
              if (segment.getKnownTime(row) < sample.knownTime()) {
                revisions.add(sample);
              }
            }
          }
        });
    return revisions;
  }

  static List<Sample> readSamples(Segment segment, int[] ascendingRows) {
    var samples = new ArrayList<Sample>();
    int keyIndex = 0;
    for (int row : ascendingRows) {
      keyIndex = segment.findKeyIndex(row, keyIndex);
      samples.add(
          new Sample(
              segment.getKeys().getString(keyIndex),
              segment.getEventTimes().get(row),
              segment.getKnownTime(row)));
    }
    return samples;
  }
}
