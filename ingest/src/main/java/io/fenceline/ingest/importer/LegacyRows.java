package io.fenceline.ingest.importer;

import io.fenceline.core.Times;
import java.util.BitSet;

/**
 * The first {@code rowCount} rows of a dataset, which a release before 0.5.0 stored without source
 * metadata. It may have deferred those known through {@code maxDeferredTime}. An import whose
 * result depends on what such a row lacks is refused.
 *
 * @param hasDeferredExports whether an export of release 0.5.0 can show the visible time of a row
 *     as its known time
 */
record LegacyRows(long rowCount, long maxDeferredTime, boolean hasDeferredExports) {
  static final LegacyRows NONE = new LegacyRows(0, Long.MIN_VALUE, false);

  /** Returns the columns that may be null only because {@code version} joined a wider segment. */
  BitSet findPossibleOmissions(RowVersion version) {
    return canOmitColumns(version) ? version.findNullColumns() : new BitSet();
  }

  /** Tells whether any value of {@code version} can stand for a column that its file omitted. */
  boolean canOmitColumns(RowVersion version) {
    return containsRow(version) && version.values().size() > 1;
  }

  /** An import that reuses these ordinals after a revert stores its source times. */
  boolean containsRow(RowVersion version) {
    return version.isStored() && version.getOrdinal() < rowCount && !version.hasSourceKnownTime();
  }

  /**
   * Tells whether {@code version} may have been deferred. A deferred time is a clock's reading in
   * nanoseconds, so a whole second, or the end of a date, is the file's own.
   */
  boolean hasUnknownSourceTime(RowVersion version) {
    long time = version.getKnownTime();
    return time <= maxDeferredTime
        && time % Times.SECOND != 0
        && (time + 1) % Times.SECOND != 0
        && containsRow(version);
  }
}
