package io.fenceline.ingest.importer;

import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.LiveHold;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code rowCount} rows of a dataset, which a release before 0.5.0 stored without source
 * metadata. It may have deferred those known in ({@code historyFrontier}, {@code maxDeferredTime}].
 */
record LegacyRows(long rowCount, long historyFrontier, long maxDeferredTime) {
  static final LegacyRows NONE = create(0, null, 0);

  /** The greatest margin by which release 0.4.0 deferred a row past the frontier. */
  private static final long MAX_MARGIN_NANOS = 4_096 * Times.SECOND;

  static LegacyRows create(long rowCount, @Nullable LiveHold hold, long now) {
    if (hold == null) {
      return new LegacyRows(rowCount, Long.MAX_VALUE, Long.MIN_VALUE);
    }
    return new LegacyRows(
        rowCount,
        hold.historyFrontier(),
        hold.holdTime() == null ? Math.min(now, hold.releaseFrontier() + MAX_MARGIN_NANOS) : now);
  }

  /** Returns the columns that may be null only because {@code version} joined a wider segment. */
  BitSet findPossibleOmissions(RowVersion version) {
    return containsRow(version) && version.values().size() > 1
        ? version.findNullColumns()
        : new BitSet();
  }

  /**
   * Returns the columns that {@code --missing-columns keep} may have copied into {@code version}.
   */
  BitSet findPossibleCopies(RowVersion version) {
    var columns = new BitSet();
    columns.set(0, version.values().size(), containsRow(version) && version.values().size() > 1);
    return columns;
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
    return time > historyFrontier
        && time <= maxDeferredTime
        && time % Times.SECOND != 0
        && (time + 1) % Times.SECOND != 0
        && containsRow(version);
  }

  /** Tells whether the file of {@code stored} can precede or follow that of {@code imported}. */
  boolean hasUnknownOrder(RowVersion imported, RowVersion stored) {
    return imported.sourceKnownTime() > historyFrontier
        && imported.sourceKnownTime() < stored.getKnownTime()
        && hasUnknownSourceTime(stored);
  }
}
