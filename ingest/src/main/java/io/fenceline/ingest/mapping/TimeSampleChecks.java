package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a file's first chunk for times that are valid, but not read as the user intends. */
public final class TimeSampleChecks {
  /** A time before 2262 that is read with too fine a unit lies this close to the epoch. */
  private static final long MAX_MISSCALED_TIME = Long.MAX_VALUE / 1000;

  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d\\d.*|\\d{3,6}");
  private static final Pattern NON_LETTERS = Pattern.compile("[^a-z]");

  private TimeSampleChecks() {}

  /** Refuses times that would be early, and returns the notes for the others. */
  public static List<String> checkChunk(TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    List<String> notes = new ArrayList<>();
    ColumnCells eventCells = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    checkSeparateTimeColumn(rules, mapping, eventCells, mapping.valueIndexes());
    findNote(rules.getEventConverter(), eventCells).ifPresent(notes::add);
    if (!mapping.knownTimeIndexes().isEmpty()) {
      ColumnCells knownCells = TimeCells.decode(mapping, chunk, mapping.knownTimeIndexes());
      checkKnownDates(rules, knownCells);
      findNote(rules.getKnownConverter(), knownCells).ifPresent(notes::add);
    }
    return notes;
  }

  /**
   * Refuses event times that would be early. It checks only the columns at {@code newIndexes},
   * because a later batch can have only midnights.
   */
  public static void checkFeedChunk(
      ReadOptions options,
      ColumnMapping mapping,
      SourceChunk chunk,
      Collection<Integer> newIndexes) {
    checkSeparateTimeColumn(
        TimeRules.createForFeed(options),
        mapping,
        TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes()),
        newIndexes);
  }

  /** Refuses event dates beside a column such as {@code Time}, or {@code trade_time}. */
  private static void checkSeparateTimeColumn(
      TimeRules rules, ColumnMapping mapping, ColumnCells dates, Collection<Integer> valueIndexes) {
    ReadOptions options = rules.getOptions();
    if (options.sessionClose() != null || options.eventTimeShift() != null) {
      return;
    }
    var timeNames = List.of("time", extractLetters(dates.name()).replace("date", "time"));
    for (int index : valueIndexes) {
      String name = mapping.names().get(index);
      if (timeNames.contains(extractLetters(name))
          && hasTimesOfDay(ColumnCells.decode(mapping, dates.chunk(), index))
          && countDates(rules.getEventConverter(), dates) == dates.chunk().rowCount()) {
        throw dates.createError(
            ErrorCode.INVALID_INPUT,
            0,
            ("is only a date, and column '%s' has the time of day. Join them with --event-time"
                    + " %s,%s, or pass --event-time-shift 0s to date every row at midnight")
                .formatted(name, dates.name(), name));
      }
    }
  }

  private static boolean hasTimesOfDay(ColumnCells cells) {
    for (int row = 0; row < cells.chunk().rowCount(); row++) {
      String text = cells.column().getText(row);
      // Daily files fill the column with zeros.
      if (text != null
          && TIME_OF_DAY.matcher(text).matches()
          && text.chars().anyMatch(character -> character >= '1' && character <= '9')) {
        return true;
      }
    }
    return false;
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
    return Arrays.stream(converter.withMeaning(new DateIndicator()).convertTimes(cells)).sum();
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

  private static String extractLetters(String name) {
    return NON_LETTERS.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  /** Gives 1 for a date or midnight, and 0 for any other time. */
  private record DateIndicator() implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return 1;
    }

    @Override
    public long resolveInstant(long time) {
      return 0;
    }

    @Override
    public boolean readsMidnightAsDate() {
      return true;
    }
  }
}
