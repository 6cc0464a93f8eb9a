package io.fenceline.ingest.importer;

import io.fenceline.core.segment.TimeColumns;
import java.util.List;
import java.util.Set;

/**
 * Establishes the invariant of {@link TimeColumns} for the versions that an import appends to one
 * record, whatever stamp its commit gets.
 *
 * @param versions the record's stored and imported versions, by (stated time, ordinal)
 * @param restatedVersions the stored versions that are appended again, after all imported rows
 */
record VersionTimes(
    ImportFrontiers frontiers, List<RowVersion> versions, Set<RowVersion> restatedVersions) {
  /** The superseded time of a version that needs none. */
  static final long NEVER = Long.MAX_VALUE;

  /** Passes each appended version to {@code outcomes}, in order. */
  void assignTimes(RepeatRules.Outcomes outcomes) {
    long[] storedTimes = computeStoredTimes();
    long[] supersededTimes = computeSupersededTimes(storedTimes);
    for (int index = 0; index < versions.size(); index++) {
      RowVersion version = versions.get(index);
      if (!version.isStored()) {
        outcomes.setRowTimes(version, storedTimes[index], supersededTimes[index]);
      } else if (restatedVersions.contains(version)) {
        outcomes.restateRow(version, storedTimes[index], supersededTimes[index]);
      }
    }
  }

  /**
   * A correction is never visible before the version that it corrects. The stamp ensures that,
   * except in a backfill and beside a row that release 0.5.0 deferred beyond the frontier.
   */
  private long[] computeStoredTimes() {
    long[] times = new long[versions.size()];
    long maxVisibleTime = Long.MIN_VALUE;
    for (int index = 0; index < times.length; index++) {
      RowVersion version = versions.get(index);
      if (version.isStored() && !version.isSuperseded()) {
        maxVisibleTime = Math.max(maxVisibleTime, version.getKnownTime());
      }
      times[index] =
          maxVisibleTime > frontiers.minVisibleTime()
              ? Math.max(maxVisibleTime, version.sourceKnownTime())
              : version.sourceKnownTime();
    }
    return times;
  }

  private long[] computeSupersededTimes(long[] storedTimes) {
    // A successor with a greater ordinal wins a tie of visible times without a superseded time.
    boolean ignoresAppendedVersions = restatedVersions.isEmpty() && hasAscendingOrdinals();
    long[] times = new long[versions.size()];
    long successorTime = NEVER;
    for (int index = times.length - 1; index >= 0; index--) {
      RowVersion version = versions.get(index);
      boolean canBeSuperseded =
          frontiers.acceptsStamp()
              || (frontiers.hasLateVersions() && successorTime <= storedTimes[index]);
      times[index] = canBeSuperseded ? successorTime : NEVER;
      if (version.isStored()) {
        successorTime = Math.min(successorTime, version.getKnownTime());
      }
      if (!ignoresAppendedVersions && (!version.isStored() || restatedVersions.contains(version))) {
        successorTime = Math.min(successorTime, storedTimes[index]);
      }
    }
    return times;
  }

  private boolean hasAscendingOrdinals() {
    long lastOrdinal = -1;
    for (RowVersion version : versions) {
      if (!version.isStored()) {
        if (version.getOrdinal() < lastOrdinal) {
          return false;
        }
        lastOrdinal = version.getOrdinal();
      }
    }
    return true;
  }
}
