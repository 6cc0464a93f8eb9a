package io.fenceline.core.segment;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog records about a segment. All bounds are inclusive. The known times are the rows'
 * times in {@code view}, which can have fewer than {@code rowCount} rows.
 *
 * <p>A segment is written before its commit decides its position in the append order and, for a
 * feed batch, its known time. The commit stamps them here, and {@link Segment#open} applies them.
 *
 * @param recordIdOffset added to every record id that the segment holds
 * @param index null if the segment can only be read whole
 * @param delays null for a feed batch, and for a segment that a release before 0.6.0 wrote
 * @param lateLevel 0, unless a compaction has set these rows apart as late: then {@link #LATE_ROWS}
 *     or {@link #LATE_BUCKET}
 * @param stated null if every row is visible at its stated time, or a release before 0.6.0 wrote it
 * @param view null for {@link SegmentView#VISIBLE}, as in every entry that the catalog stores
 */
public record SegmentStatistics(
    int rowCount,
    int keyCount,
    long minEventTime,
    long maxEventTime,
    long minKnownTime,
    long maxKnownTime,
    long minOrdinal,
    long maxOrdinal,
    long recordIdOffset,
    SegmentIndex.@Nullable Reference index,
    @Nullable DelayHistogram delays,
    int lateLevel,
    @Nullable StatedTimes stated,
    @Nullable SegmentView view) {

  /** The {@code lateLevel} of late rows that will be merged with those of later compactions. */
  public static final int LATE_ROWS = 1;

  /** The {@code lateLevel} of the late rows of many compactions in one range of event time. */
  public static final int LATE_BUCKET = 2;

  /** The {@code recordIdOffset} of a feed batch whose commit must choose it. */
  public static final long UNSTAMPED = -1;

  /** Describes a segment that holds its final record ids. */
  public SegmentStatistics(
      int rowCount,
      int keyCount,
      long minEventTime,
      long maxEventTime,
      long minKnownTime,
      long maxKnownTime,
      long minOrdinal,
      long maxOrdinal) {
    this(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        minKnownTime,
        maxKnownTime,
        minOrdinal,
        maxOrdinal,
        0,
        null,
        null,
        0,
        null,
        null);
  }

  public SegmentView getView() {
    return view == null ? SegmentView.VISIBLE : view;
  }

  public long getCommitStamp() {
    return stated == null ? StatedTimes.NO_STAMP : stated.commitStamp();
  }

  /** Tells whether {@link Segment#open} may encode the rows again, for which it needs all parts. */
  public boolean needsConversion() {
    return getView() == SegmentView.STATED
        || (getView() == SegmentView.VISIBLE && stated != null && stated.hasSupersededRows());
  }

  public LongRange getStatedTimes() {
    return stated == null ? new LongRange(minKnownTime, maxKnownTime) : stated.range();
  }

  public SegmentStatistics withRecordIdOffset(long offset) {
    return copy(builder -> builder.recordIdOffset = offset);
  }

  /** Adds {@code offset}, the dataset's row count before the commit, to every ordinal. */
  public SegmentStatistics shiftOrdinals(long offset) {
    return copy(builder -> builder.ordinalOffset = offset);
  }

  /** Stamps every row of a feed batch with {@code knownTime}. */
  public SegmentStatistics withKnownTime(long knownTime) {
    return copy(builder -> builder.knownTimes = new LongRange(knownTime, knownTime));
  }

  /** Makes no row of an imported segment visible before {@code stamp}. */
  public SegmentStatistics withCommitStamp(long stamp) {
    if (stamp <= minKnownTime) {
      return this;
    }
    return copy(builder -> {
      builder.knownTimes = new LongRange(stamp, Math.max(stamp, maxKnownTime));
      builder.delays = null;
      builder.stated =
          new StatedTimes(
              getStatedTimes(),
              stamp,
              stated != null && stated.hasDelayedRows(),
              stated != null && stated.hasSupersededRows());
    });
  }

  /** Selects {@link SegmentView#COMPLETE}. */
  public SegmentStatistics toCompleteView() {
    return stated == null ? this : copy(builder -> builder.view = SegmentView.COMPLETE);
  }

  /**
   * Selects {@link SegmentView#STATED}.
   *
   * @param canBeDeferred whether release 0.5.0 can have stored rows of its dataset after their
   *     stated times, of which it recorded no lower bound
   */
  public SegmentStatistics toStatedView(boolean canBeDeferred) {
    if (stated == null && (delays != null || !canBeDeferred)) {
      return this;
    }
    return copy(builder -> {
      builder.knownTimes =
          stated == null ? new LongRange(Long.MIN_VALUE, maxKnownTime) : stated.range();
      builder.delays = null;
      builder.stated = null;
      if (stated == null || stated.hasDelayedRows()) {
        builder.index = null;
        builder.view = SegmentView.STATED;
      }
    });
  }

  /** Describes the rows as they are encoded, without a stamp or a conversion. */
  SegmentStatistics toStoredRows() {
    return copy(builder -> {
      builder.stated = null;
      builder.view = null;
    });
  }

  /** Gives a segment without rows the bounds of {@code source}. */
  SegmentStatistics withBoundsOf(SegmentStatistics source) {
    return new SegmentStatistics(
        rowCount,
        keyCount,
        source.minEventTime,
        source.maxEventTime,
        source.minKnownTime,
        source.maxKnownTime,
        source.minOrdinal,
        source.maxOrdinal);
  }

  SegmentStatistics withDescriptions(DelayHistogram histogram, @Nullable StatedTimes times) {
    return copy(builder -> {
      builder.delays = histogram;
      builder.stated = times;
    });
  }

  public SegmentStatistics withLateLevel(int level) {
    return copy(builder -> builder.lateLevel = level);
  }

  /** Tells whether a compaction has set its rows apart, because they arrived long after others. */
  public boolean isLate() {
    return lateLevel > 0;
  }

  /** Tells whether a row can have an event time in (afterTime, throughTime]. */
  public boolean overlapsEventTimes(long afterTime, long throughTime) {
    return maxEventTime > afterTime && minEventTime <= throughTime;
  }

  private SegmentStatistics copy(Consumer<Builder> editor) {
    var builder = new Builder(this);
    editor.accept(builder);
    return new SegmentStatistics(
        rowCount,
        keyCount,
        minEventTime,
        maxEventTime,
        builder.knownTimes.min(),
        builder.knownTimes.max(),
        minOrdinal + builder.ordinalOffset,
        maxOrdinal + builder.ordinalOffset,
        builder.recordIdOffset,
        builder.index,
        builder.delays,
        builder.lateLevel,
        builder.stated,
        builder.view);
  }

  /** The components that a copy can change. */
  private static final class Builder {
    LongRange knownTimes;
    long ordinalOffset;
    long recordIdOffset;
    SegmentIndex.@Nullable Reference index;
    @Nullable DelayHistogram delays;
    int lateLevel;
    @Nullable StatedTimes stated;
    @Nullable SegmentView view;

    Builder(SegmentStatistics source) {
      knownTimes = new LongRange(source.minKnownTime, source.maxKnownTime);
      recordIdOffset = source.recordIdOffset;
      index = source.index;
      delays = source.delays;
      lateLevel = source.lateLevel;
      stated = source.stated;
      view = source.view;
    }
  }
}
