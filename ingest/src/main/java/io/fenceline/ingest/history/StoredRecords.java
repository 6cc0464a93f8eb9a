package io.fenceline.ingest.history;

import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The records of a dataset that an import's rows can repeat. Thread-safe. */
record StoredRecords(List<SegmentRef> segments, SegmentLoader loader) {
  /** Identifies a record among those of one key. */
  record Identity(long eventTime, long recordId) {}

  /** Keeps the segments that can have an event time in {@code range}. */
  StoredRecords selectRange(LongRange range) {
    return new StoredRecords(
        segments.stream()
            .filter(
                segment -> segment.statistics().overlapsEventTimes(range.min() - 1, range.max()))
            .toList(),
        loader);
  }

  /**
   * Returns the identities of the stored rows at the given event times, by key. It holds one
   * segment at a time, because a few imported rows can span the whole dataset.
   */
  Map<String, List<Identity>> findIdentities(Map<String, LongSet> eventTimesByKey) {
    Map<String, List<Identity>> identitiesByKey = new HashMap<>();
    for (SegmentRef reference : segments) {
      Segment segment = loader.load(reference);
      for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
        String key = segment.getKeys().getString(keyIndex);
        LongSet eventTimes = eventTimesByKey.get(key);
        if (eventTimes != null) {
          collectIdentities(
              segment,
              keyIndex,
              eventTimes,
              identitiesByKey.computeIfAbsent(key, _ -> new ArrayList<>()));
        }
      }
    }
    return identitiesByKey;
  }

  private static void collectIdentities(
      Segment segment, int keyIndex, LongSet eventTimes, List<Identity> identities) {
    for (int row = segment.getKeyStart(keyIndex); row < segment.getKeyStart(keyIndex + 1); row++) {
      long eventTime = segment.getEventTimes().get(row);
      if (eventTimes.contains(eventTime)) {
        identities.add(new Identity(eventTime, segment.getRecordIds().get(row)));
      }
    }
  }
}
