package io.fenceline.core.segment;

import io.fenceline.core.ContentHash;

/**
 * Describes a segment in which a version can become visible after the known time that its source
 * stated. The other bounds of its statistics are those of the visible times.
 *
 * @param range the bounds of the stated times
 * @param commitStamp the least visible time of every row, or {@link #NO_STAMP}
 * @param hasDelayedRows whether a row is stored with a time after its {@link
 *     TimeColumns#STATED_TIME}
 * @param hasSupersededRows whether a row has a {@link TimeColumns#SUPERSEDED_TIME}
 */
public record StatedTimes(
    LongRange range, long commitStamp, boolean hasDelayedRows, boolean hasSupersededRows) {
  public static final long NO_STAMP = Long.MIN_VALUE;

  /** Tells whether a version is visible only after its stated time. */
  public boolean hasLateVersions() {
    return commitStamp != NO_STAMP || hasDelayedRows;
  }

  /** Returns the id under which the catalog serves a generation in {@link SegmentView#STATED}. */
  public static ContentHash deriveDatasetId(ContentHash datasetId) {
    return ContentHash.of("stated\n" + datasetId);
  }
}
