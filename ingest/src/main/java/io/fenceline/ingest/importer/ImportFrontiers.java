package io.fenceline.ingest.importer;

import io.fenceline.protocol.catalog.DatasetInfo;

/**
 * What an import knows, before its commit, of the times from which its rows will be visible.
 *
 * @param statedFrontier a new version must have a later known time
 * @param minVisibleTime the commit makes no version visible earlier
 * @param acceptsStamp whether the commit can make a version visible after its known time
 * @param hasLateVersions whether a stored version can be visible only after its known time
 */
record ImportFrontiers(
    long statedFrontier, long minVisibleTime, boolean acceptsStamp, boolean hasLateVersions) {
  static final ImportFrontiers NONE =
      new ImportFrontiers(DatasetInfo.NO_FRONTIER, Long.MIN_VALUE, false, false);

  /** A backfill passes both frontiers, in a new generation if it must. */
  static ImportFrontiers of(DatasetInfo dataset, boolean isBackfill) {
    boolean hasLateVersions = dataset.statistics().hasLateVersions();
    return isBackfill
        ? new ImportFrontiers(DatasetInfo.NO_FRONTIER, Long.MIN_VALUE, false, hasLateVersions)
        : new ImportFrontiers(
            dataset.getStatedFrontier(),
            dataset.frontier() + 1,
            dataset.stampsImports(),
            hasLateVersions);
  }

  /** Tells whether versions with different known times can become visible at one time. */
  boolean canTieVersions() {
    return acceptsStamp || hasLateVersions;
  }
}
