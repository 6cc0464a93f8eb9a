package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks a file's first chunk for times that are valid, but not read as the user intends. */
public final class TimeSampleChecks {
  /** A time before 2262 that is read with too fine a unit lies this close to the epoch. */
  private static final long MAX_MISSCALED_TIME = Long.MAX_VALUE / 1000;

  private TimeSampleChecks() {}

  /** Refuses times that would be early, and returns the notes for the others. */
  public static List<String> checkChunk(TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    List<String> notes = new ArrayList<>();
    ColumnCells eventCells = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    TimeOfDayCheck.checkColumns(rules, mapping, chunk, mapping.valueIndexes());
    findNote(rules.getEventConverter(), eventCells).ifPresent(notes::add);
    if (!mapping.knownTimeIndexes().isEmpty()) {
      ColumnCells knownCells = TimeCells.decode(mapping, chunk, mapping.knownTimeIndexes());
      checkKnownDates(rules, knownCells);
      findNote(rules.getKnownConverter(), knownCells).ifPresent(notes::add);
    }
    return notes;
  }

  /** Returns the note of {@link #checkChunk} for a feed's rows that start at {@code firstTime}. */
  public static Optional<String> findEventTimeNote(
      ReadOptions options, ColumnMapping mapping, SourceChunk chunk, long firstTime) {
    return Math.abs(firstTime) < MAX_MISSCALED_TIME
        ? findNote(
            TimeRules.createForFeed(options).getEventConverter(),
            TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes()))
        : Optional.empty();
  }

  private static void checkKnownDates(TimeRules rules, ColumnCells cells) {
    if (rules.getOptions().knownTimeOfDay() != null) {
      // 00:00 confirms the midnights of a source whose other files have times of day.
      if (!LocalTime.MIDNIGHT.equals(TimeOptions.parseKnownTimeOfDay(rules.getOptions()))
          && countDates(rules.getKnownConverter(), cells) == 0) {
        throw cells.createError(
            ErrorCode.INVALID_INPUT,
            0,
            "has a time of day in --timezone, but --known-time-of-day needs dates or midnights");
      }
    }
  }

  /** Counts the dates and midnights. */
  static long countDates(TimeConverter converter, ColumnCells cells) {
    return Arrays.stream(converter.withMeaning(new DateIndicator(true)).convertTimes(cells)).sum();
  }

  /** Counts the dates that are written without a time of day. */
  static long countPlainDates(TimeConverter converter, ColumnCells cells) {
    return Arrays.stream(converter.withMeaning(new DateIndicator(false)).convertTimes(cells)).sum();
  }

  private static Optional<String> findNote(TimeConverter converter, ColumnCells cells) {
    TimeNotation notation = converter.getNotation();
    return notation.unit() != null
            && !(cells.column() instanceof SourceColumn.Timestamps)
            && Math.abs(converter.convertTimes(cells)[0]) < MAX_MISSCALED_TIME
        ? Optional.of(
            "Column '%s' has times near 1970-01-01; check %s %s"
                .formatted(cells.name(), notation.unitFlag(), notation.unit()))
        : Optional.empty();
  }

  /** Gives 1 for a date, and 0 for any other time. */
  private record DateIndicator(boolean readsMidnightAsDate) implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return 1;
    }

    @Override
    public long resolveInstant(long time) {
      return 0;
    }

    @Override
    public boolean keepsInstants() {
      return false;
    }
  }
}
