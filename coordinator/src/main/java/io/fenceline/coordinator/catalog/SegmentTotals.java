package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a set of segments holds in all. */
record SegmentTotals(DatasetStatistics statistics, long minOrdinal, long maxOrdinal) {
  /** Sums the segments, refusing an empty or repeated one. */
  static SegmentTotals of(List<SegmentStatistics> segments) {
    var totals = new SegmentTotals(DatasetStatistics.EMPTY, Long.MAX_VALUE, -1);
    Set<Long> maxOrdinals = new HashSet<>();
    for (SegmentStatistics segment : segments) {
      if (segment.rowCount() < 1 || !maxOrdinals.add(segment.maxOrdinal())) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT, "Empty or repeated segment: " + segment);
      }
      totals =
          new SegmentTotals(
              totals.statistics.addSegment(segment),
              Math.min(totals.minOrdinal, segment.minOrdinal()),
              Math.max(totals.maxOrdinal, segment.maxOrdinal()));
    }
    return totals;
  }

  SegmentTotals addTotals(SegmentTotals other) {
    return new SegmentTotals(
        statistics.addStatistics(other.statistics),
        Math.min(minOrdinal, other.minOrdinal),
        Math.max(maxOrdinal, other.maxOrdinal));
  }

  /** Compares what does not depend on how the versions are divided among segments. */
  boolean hasSameVersions(SegmentTotals other) {
    return listInvariants().equals(other.listInvariants());
  }

  /** Refuses new segments whose ordinals do not run from 0 without a gap. */
  void checkOrdinals() {
    if (statistics.rowCount() > 0 && (minOrdinal != 0 || maxOrdinal != statistics.rowCount() - 1)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The %d new rows have ordinals %d to %d"
              .formatted(statistics.rowCount(), minOrdinal, maxOrdinal));
    }
  }

  private List<Long> listInvariants() {
    return List.of(
        minOrdinal,
        maxOrdinal,
        statistics.rowCount(),
        statistics.minEventTime(),
        statistics.maxEventTime(),
        statistics.minKnownTime(),
        statistics.maxKnownTime());
  }
}
