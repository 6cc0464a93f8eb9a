package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.table.SourceChunk;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts and checks the event and known times of one file's chunks. Thread-safe. */
public final class FileTimes {
  private static final long MAX_KNOWN_LEAD_DAY_COUNT = 7;
  private static final long MAX_TWO_DIGIT_LEAD_YEAR_COUNT = 10;
  private static final String TWO_DIGIT_REMEDY =
      ". A two-digit year does not tell its century; write the years with four digits";

  /** The times of a chunk's rows. */
  record ChunkTimes(long[] eventTimes, long[] knownTimes) {}

  private final TimeRules rules;
  private final ColumnMapping mapping;
  private final KnownTimeRule knownTimeRule;
  private final EpochOutliers eventOutliers;
  private final EpochOutliers knownOutliers;

  public FileTimes(TimeRules rules, ColumnMapping mapping, KnownTimeRule knownTimeRule) {
    this.rules = rules;
    this.mapping = mapping;
    this.knownTimeRule = knownTimeRule;
    eventOutliers = new EpochOutliers(rules.getEventConverter().getNotation());
    knownOutliers = new EpochOutliers(rules.getKnownConverter().getNotation());
  }

  /**
   * Refuses an isolated time in 1970, once all chunks are converted. Columns with a unit are also
   * compared with each other, because a whole column or file can be in another unit.
   */
  public static void checkOutliers(List<FileTimes> files) {
    List<EpochOutliers> columns =
        files.stream().flatMap(file -> Stream.of(file.eventOutliers, file.knownOutliers)).toList();
    columns.forEach(column -> EpochOutliers.checkColumns(List.of(column)));
    EpochOutliers.checkColumns(columns.stream().filter(EpochOutliers::hasUnit).toList());
  }

  KnownTimeRule getKnownTimeRule() {
    return knownTimeRule;
  }

  ChunkTimes convertChunk(SourceChunk chunk, long firstOrdinal) {
    ColumnCells eventCells = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    long[] eventTimes = rules.getEventConverter().convertTimes(eventCells);
    long[] knownTimes = convertKnownTimes(eventCells, eventTimes, firstOrdinal);
    checkCentury(eventCells, eventTimes);
    if (!isExport()) {
      eventOutliers.addTimes(eventTimes, eventCells, firstOrdinal);
    }
    if (knownTimeRule instanceof KnownTimeRule.Arrival) {
      checkOutliers(List.of(this));
    }
    return new ChunkTimes(eventTimes, knownTimes);
  }

  /** Returns the {@code batch} of {@code chunk} with its {@link PeriodLengths}, if it has any. */
  RecordBatch addPeriodLengths(SourceChunk chunk, RecordBatch batch) {
    if (rules.getOptions().period() == null) {
      return batch;
    }
    ColumnCells periods = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    return rules.getPeriodLengths().addRows(batch, periods, rules.getEventConverter());
  }

  /** An export joins the rows of all imports, so its times in 1970 have been accepted before. */
  private boolean isExport() {
    return mapping.hasExportLayout()
        && !eventOutliers.hasUnit()
        && !knownOutliers.hasUnit()
        && knownTimeRule instanceof KnownTimeRule.Recorded;
  }

  private long[] convertKnownTimes(ColumnCells eventCells, long[] eventTimes, long firstOrdinal) {
    return switch (knownTimeRule) {
      case KnownTimeRule.Arrival _ -> new long[eventTimes.length];
      case KnownTimeRule.Recorded _ -> {
        ColumnCells cells =
            TimeCells.decode(mapping, eventCells.chunk(), mapping.knownTimeIndexes());
        long[] times = rules.getKnownConverter().convertTimes(cells);
        if (!isExport()) {
          knownOutliers.addTimes(times, cells, firstOrdinal);
        }
        yield checkKnownTimes(times, cells, rules.getKnownConverter());
      }
      case KnownTimeRule.Delayed(long delayNanos) -> {
        long[] times =
            eventCells.convertCells(row -> TimeRange.addDuration(eventTimes[row], delayNanos));
        yield checkKnownTimes(times, eventCells, rules.getEventConverter());
      }
      case KnownTimeRule.Fixed(long time) -> {
        long[] times = new long[eventTimes.length];
        Arrays.fill(times, time);
        yield checkKnownTimes(times, eventCells, rules.getKnownConverter());
      }
    };
  }

  private long[] checkKnownTimes(long[] knownTimes, ColumnCells cells, TimeConverter converter) {
    long maxTime = rules.getNowNanos() + MAX_KNOWN_LEAD_DAY_COUNT * Times.DAY;
    for (int row = 0; row < cells.chunk().rowCount(); row++) {
      if (knownTimes[row] > maxTime) {
        throw cells.createError(
            ErrorCode.INVALID_INPUT,
            row,
            "gives known_time %s, more than %d days ahead of the cluster's clock%s"
                .formatted(
                    Times.format(knownTimes[row]),
                    MAX_KNOWN_LEAD_DAY_COUNT,
                    hasTwoDigitYears(converter)
                        ? TWO_DIGIT_REMEDY
                        : ". Correct it, or import the row once it is known"));
      }
    }
    return knownTimes;
  }

  /** An event may lie in the future, but one in a wrong century is far more likely. */
  private void checkCentury(ColumnCells cells, long[] eventTimes) {
    if (!hasTwoDigitYears(rules.getEventConverter())) {
      return;
    }
    long maxTime = rules.getNowNanos() + MAX_TWO_DIGIT_LEAD_YEAR_COUNT * 365 * Times.DAY;
    for (int row = 0; row < cells.chunk().rowCount(); row++) {
      if (eventTimes[row] > maxTime) {
        throw cells.createError(
            ErrorCode.INVALID_INPUT,
            row,
            "is %s, more than %d years ahead%s"
                .formatted(
                    Times.format(eventTimes[row]),
                    MAX_TWO_DIGIT_LEAD_YEAR_COUNT,
                    TWO_DIGIT_REMEDY));
      }
    }
  }

  private static boolean hasTwoDigitYears(TimeConverter converter) {
    String pattern = converter.getNotation().pattern();
    return pattern != null && TimeFormats.hasTwoDigitYear(pattern);
  }

  /** Moves each row to the former session close at which its record is stored, if there is one. */
  void restoreStoredTimes(
      ChunkTimes times, int rowCount, IntFunction<String> getKey, long @Nullable [] recordIds) {
    rules
        .findMovedCloses()
        .ifPresent(closes -> {
          for (int row = 0; row < rowCount; row++) {
            long time =
                closes.selectStoredTime(
                    getKey.apply(row),
                    recordIds == null ? null : recordIds[row],
                    times.eventTimes()[row]);
            if (getKnownTimeRule() instanceof KnownTimeRule.Delayed) {
              times.knownTimes()[row] += time - times.eventTimes()[row];
            }
            times.eventTimes()[row] = time;
          }
        });
  }
}
