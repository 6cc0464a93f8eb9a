package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import io.fenceline.ingest.table.SourceFile;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses known midnights without an offset, which is how a data frame writes dates. As instants,
 * they would make rows visible before their release. Thread-safe.
 */
public record KnownMidnightCheck(TimeRules rules) {
  private static final long INSTANT = -1;
  private static final long DATE = 0;
  private static final long EPOCH_MIDNIGHT = 1;
  private static final long LOCAL_MIDNIGHT = 2;

  /**
   * What one file's known times tell.
   *
   * @param error present if the file has a single midnight, as one of intraday deliveries does too
   */
  public record FileEvidence(boolean hasTimeOfDay, @Nullable FencelineException error) {
    public static final FileEvidence NONE = new FileEvidence(false, null);
  }

  /** Refuses a file that no other can explain. Reads {@code chunks} up to the first instant. */
  public FileEvidence checkFile(
      SourceFile file, ColumnMapping mapping, FileTimes times, Iterator<SourceChunk> chunks) {
    if (rules.getOptions().knownTimeOfDay() != null) {
      return FileEvidence.NONE;
    }
    return switch (times.getKnownTimeRule()) {
      case KnownTimeRule.Recorded _ -> checkColumn(mapping, chunks);
      case KnownTimeRule.Fixed(long time) ->
          rules.parseFileTime(file, new KindIndicator()) > DATE
              ? new FileEvidence(
                  false, file.createError("its known time is " + describeAmbiguity(time)))
              : new FileEvidence(hasTimeOfDay(time), null);
      default -> FileEvidence.NONE;
    };
  }

  /**
   * Refuses a file with a single midnight, unless its source also gives times of day.
   *
   * @param hasStoredTime tells whether earlier files of the source stored a matching known time
   */
  public void checkImport(List<FileEvidence> files, Predicate<LongPredicate> hasStoredTime) {
    for (FileEvidence file : files) {
      if (file.error() != null) {
        if (files.stream().anyMatch(FileEvidence::hasTimeOfDay)
            || hasStoredTime.test(this::hasTimeOfDay)) {
          return;
        }
        throw file.error();
      }
    }
  }

  private FileEvidence checkColumn(ColumnMapping mapping, Iterator<SourceChunk> chunks) {
    TimeConverter converter = rules.getKnownConverter();
    TimeConverter indicator = converter.withMeaning(new KindIndicator());
    var kinds = new LongSummaryStatistics();
    var range = new LongSummaryStatistics();
    FencelineException error = null;
    while (chunks.hasNext()) {
      ColumnCells cells = TimeCells.decode(mapping, chunks.next(), mapping.knownTimeIndexes());
      Arrays.stream(indicator.convertTimes(cells)).forEach(kinds);
      if (kinds.getMin() == DATE && kinds.getMax() == DATE) {
        continue;
      }
      long[] times = converter.convertTimes(cells);
      if (kinds.getMin() == INSTANT
          || (cells.column() instanceof SourceColumn.Timestamps column && !column.isLocal())) {
        return new FileEvidence(Arrays.stream(times).anyMatch(this::hasTimeOfDay), null);
      }
      Arrays.stream(times).forEach(range);
      if (error == null) {
        String reason = "and the times after it are all " + describeAmbiguity(times[0]);
        error = cells.createError(ErrorCode.INVALID_INPUT, 0, reason);
      }
    }
    if (error == null) {
      return FileEvidence.NONE;
    }
    if (kinds.getMin() == DATE
        || kinds.getMax() == LOCAL_MIDNIGHT
        || range.getMin() != range.getMax()) {
      throw error;
    }
    return new FileEvidence(false, error);
  }

  private String describeAmbiguity(long time) {
    String text =
        "midnight, which is how a data frame holds dates. Say when in its day a row was known, as"
            + " in --known-time-of-day 23:59, or 00:00 for midnight";
    if (time % Times.DAY != 0 || isLocalMidnight(time)) {
      return text;
    }
    return text
        + ", with --timezone UTC. For another zone, write the known times as text: dates, or times"
        + " with their offset";
  }

  /** A known date is stored as its last nanosecond. */
  private boolean hasTimeOfDay(long time) {
    return !isMidnight(time) && (time + 1) % Times.MINUTE != 0;
  }

  private boolean isMidnight(long time) {
    return time % Times.DAY == 0 || isLocalMidnight(time);
  }

  private boolean isLocalMidnight(long time) {
    TimeZoneRules zone = rules.getZone();
    return zone != null
        && zone.toLocalTime(Times.toInstant(time)).toLocalTime().equals(LocalTime.MIDNIGHT);
  }

  /** Gives each cell's kind in place of its time. */
  private final class KindIndicator implements TimeMeaning {
    @Override
    public long resolveLocalMidnight(LocalDate date, TimeZoneRules zone) {
      return LOCAL_MIDNIGHT;
    }

    /** The number 0 is no release date: it says that the row was always known. */
    @Override
    public long resolveEpochTime(long time) {
      return time != 0 && isMidnight(time) ? EPOCH_MIDNIGHT : INSTANT;
    }

    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return DATE;
    }

    @Override
    public long resolveInstant(long time) {
      return INSTANT;
    }

    @Override
    public boolean keepsInstants() {
      return false;
    }
  }
}
