package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses event dates beside a column with times of day, because each row would count from the
 * start of its day. Clock times count under any name, and numbers only under the name of a time.
 */
public final class TimeOfDayCheck {
  private static final Pattern CLOCK_TIME =
      Pattern.compile(
          "(?i)(0 days )?([01]?\\d|2[0-4])[:h][0-5]\\d(:[0-6]\\d([.,:]\\d++)?)?\\h?([ap]\\.?m\\.?)?\\h?([a-z]{1,4}|[+-]\\d\\d(:?\\d\\d)?)?");

  /** The ratio of a split, such as 1:10, is a valid clock time too. */
  private static final Pattern RATIO = Pattern.compile("[1-9]:\\d\\d");

  /** Digits such as 930 or 093000.25, or a count since midnight. */
  private static final Pattern NUMERIC_TIME =
      Pattern.compile(
          "\\d{1,2}:\\d\\d.*|\\d{3,}+(\\.\\d++(E\\d++)?)?|\\d\\.\\d++E\\d++|\\d\\d?\\.\\d\\d\\.\\d\\d.*");

  private static final Pattern TIMESTAMP =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[T ](\\d\\d?:[\\d:.]++).*");
  private static final Pattern HOUR = Pattern.compile("([01]?\\d|2[0-4])(\\.0)?");
  private static final Pattern TIME_NAME =
      Pattern.compile(
          "(.*(trade|exec|quote|event|local|utc))?(time|tm)(m|ms|us|ns|utc|et)?|tod|.*(hhmm|ofday|sincemidnight).*|uhrzeit|zeit|heure|hora");
  private static final Pattern POSSIBLE_TIME_NAME = Pattern.compile("time|tm$|hour|clock|stamp");
  private static final Pattern NON_LETTERS = Pattern.compile("[^a-z]");
  private static final int MAX_SAMPLE_COUNT = 10_000;

  private TimeOfDayCheck() {}

  /** Checks the columns at {@code indexes}, which {@code chunk} has. */
  public static void checkColumns(
      TimeRules rules, ColumnMapping mapping, SourceChunk chunk, Collection<Integer> indexes) {
    findEventDates(rules, mapping, chunk)
        .ifPresent(dates ->
            indexes.forEach(index ->
                checkColumn(rules, mapping, dates, ColumnCells.decode(mapping, chunk, index))));
  }

  /** Returns the value columns that are checked again, because they have only zeros and nulls. */
  public static List<Integer> listUndecidedColumns(
      TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    return hasOnlyMidnights(rules, mapping, chunk)
        ? mapping.valueIndexes().stream()
            .filter(index ->
                listNonZeroTexts(ColumnCells.decode(mapping, chunk, index)).findAny().isEmpty())
            .toList()
        : List.of();
  }

  /** Tells whether the event times are all dates or midnights that no option explains. */
  public static boolean hasOnlyMidnights(
      TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    return findEventDates(rules, mapping, chunk).isPresent();
  }

  /** Tells whether the event times are all written without a time of day. */
  public static boolean hasOnlyDates(TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    ColumnCells cells = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    return TimeSampleChecks.countPlainDates(rules.getEventConverter(), cells) == chunk.rowCount();
  }

  /** Checks the columns that {@code --columns} leaves out, if their names suggest a time. */
  public static void checkUnselectedColumns(
      TimeRules rules, SourceFile file, ColumnMapping mapping, SourceChunk chunk) {
    List<Integer> selectedIndexes = mapping.listSelectedIndexes();
    if (selectedIndexes.size() == mapping.names().size()) {
      return;
    }
    Optional<ColumnCells> dates = findEventDates(rules, mapping, chunk);
    for (int index = 0; dates.isPresent() && index < mapping.names().size(); index++) {
      String letters = extractLetters(mapping.names().get(index));
      if (!selectedIndexes.contains(index)
          && (POSSIBLE_TIME_NAME.matcher(letters).find() || TIME_NAME.matcher(letters).matches())) {
        readColumn(rules.getOptions(), file, mapping, index)
            .ifPresent(cells -> checkColumn(rules, mapping, dates.get(), cells));
      }
    }
  }

  private static Optional<ColumnCells> readColumn(
      ReadOptions options, SourceFile file, ColumnMapping mapping, int index) {
    try (TableReader table = TableReader.open(file, options)) {
      return Optional.ofNullable(table.readChunk(List.of(index)))
          .map(chunk -> ColumnCells.decode(mapping, chunk, index));
    } catch (FencelineException e) {
      // --columns is the remedy for a column that cannot be read.
      return Optional.empty();
    }
  }

  private static void checkColumn(
      TimeRules rules, ColumnMapping mapping, ColumnCells dates, ColumnCells cells) {
    if (hasTimesOfDay(cells, dates.name())) {
      throw createError(
          dates,
          cells.name(),
          "Join them with --event-time %s,%s".formatted(dates.name(), cells.name()));
    }
    // Beside its own known time, a date is often meant as the event's time.
    if (mapping.knownTimeIndexes().isEmpty() && hasTimestampsOfDates(rules, dates, cells)) {
      throw createError(dates, cells.name(), "Use it with --event-time " + cells.name());
    }
  }

  /** Tells whether most of the cells are times after midnight on their rows' event dates. */
  private static boolean hasTimestampsOfDates(
      TimeRules rules, ColumnCells dates, ColumnCells cells) {
    if (listNonZeroTexts(cells).limit(1).noneMatch(TIMESTAMP.asMatchPredicate())) {
      return false;
    }
    long[] midnights = rules.getEventConverter().convertTimes(dates);
    int rowCount = Math.min(dates.chunk().rowCount(), cells.chunk().rowCount());
    long matchCount =
        IntStream.range(0, rowCount)
            .filter(row -> {
              Matcher timestamp = TIMESTAMP.matcher(String.valueOf(cells.column().getText(row)));
              // The local noon is on the same date in UTC.
              return timestamp.matches()
                  && !timestamp.group(2).matches("[0:.]*")
                  && Times.format(midnights[row] + Times.DAY / 2).startsWith(timestamp.group(1));
            })
            .count();
    return 2 * matchCount > rowCount;
  }

  /** Returns the event times if they are all dates or midnights that no option explains. */
  private static Optional<ColumnCells> findEventDates(
      TimeRules rules, ColumnMapping mapping, SourceChunk chunk) {
    ReadOptions options = rules.getOptions();
    if (options.sessionClose() != null || options.eventTimeShift() != null) {
      return Optional.empty();
    }
    ColumnCells cells = TimeCells.decode(mapping, chunk, mapping.eventTimeIndexes());
    boolean isExport =
        mapping.hasExportLayout() && String.valueOf(cells.column().getText(0)).endsWith("Z");
    return !isExport
            && TimeSampleChecks.countDates(rules.getEventConverter(), cells) == chunk.rowCount()
        ? Optional.of(cells)
        : Optional.empty();
  }

  private static boolean hasTimesOfDay(ColumnCells cells, String dateName) {
    String name = extractLetters(cells.name());
    String dateLetters = extractLetters(dateName);
    if (name.equals("hour")) {
      return listNonZeroTexts(cells).anyMatch(HOUR.asMatchPredicate());
    }
    if (TIME_NAME.matcher(name).matches()
        || name.equals(dateLetters.replaceAll("date|day", "time"))
        || name.equals(dateLetters.replaceAll("dt$", "tm"))) {
      return listNonZeroTexts(cells)
          .anyMatch(NUMERIC_TIME.asMatchPredicate().or(CLOCK_TIME.asMatchPredicate()));
    }
    return listNonZeroTexts(cells).allMatch(CLOCK_TIME.asMatchPredicate())
        && listNonZeroTexts(cells)
            .anyMatch(
                text -> POSSIBLE_TIME_NAME.matcher(name).find() || !RATIO.matcher(text).matches());
  }

  /** Daily files fill a column of times with zeros. */
  private static Stream<String> listNonZeroTexts(ColumnCells cells) {
    return IntStream.range(0, cells.chunk().rowCount())
        .mapToObj(cells.column()::getText)
        .filter(Objects::nonNull)
        .filter(text -> text.chars().anyMatch(character -> character >= '1' && character <= '9'))
        .limit(MAX_SAMPLE_COUNT);
  }

  private static FencelineException createError(ColumnCells dates, String timeName, String remedy) {
    return dates.createError(
        ErrorCode.INVALID_INPUT,
        0,
        ("is only a date, and column '%s' has the time of day. %s"
                + " (and --time-format, unless the times are ISO-8601), or pass --event-time-shift 0s to date every row at midnight")
            .formatted(timeName, remedy));
  }

  private static String extractLetters(String name) {
    return NON_LETTERS.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
