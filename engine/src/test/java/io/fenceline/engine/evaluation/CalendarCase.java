package io.fenceline.engine.evaluation;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A random flow over sparse futures with ten weeks of sessions, and changes after the sixth week
 * that alter the calendar's longest session and week.
 */
record CalendarCase(String text, TestCatalog catalog, List<CalendarChange> changes) {
  private static final long MONDAY = Times.parse("2024-03-04T09:00:00Z");
  private static final int SESSION_COUNT = 50;
  private static final int FIXED_SESSION_COUNT = 30;
  static final long FIXED_TIME = getOpen(FIXED_SESSION_COUNT - 1) + 8 * Times.HOUR;

  static CalendarCase generate(SplittableRandom random) {
    int longSession = random.nextBoolean() ? SESSION_COUNT - 3 : -1;
    long[] opens = IntStream.range(0, SESSION_COUNT).mapToLong(CalendarCase::getOpen).toArray();
    long[] closes =
        IntStream.range(0, SESSION_COUNT)
            .mapToLong(index ->
                opens[index] + (index == longSession ? 7 : random.nextInt(2, 5)) * Times.HOUR)
            .toArray();
    long extensionOpen = getOpen(SESSION_COUNT);
    long extensionClose = extensionOpen + random.nextInt(8, 14) * Times.HOUR;
    var extension =
        new CalendarChange(
            extensionOpen,
            extensionClose,
            new long[] {extensionOpen},
            new long[] {extensionClose},
            FIXED_TIME);
    var calendar = new Calendar(opens, closes);
    // Session 39 is a Friday, whose closure joins two weeks.
    List<CalendarChange> changes =
        longSession >= 0 && random.nextBoolean()
            ? List.of(closeSession(calendar, longSession))
            : List.of(extension, closeSession(calendar, 39));
    return new CalendarCase(
        generateFlow(random),
        new TestCatalog(List.of(generateFutures(calendar, random)), Map.of("TEST", calendar)),
        changes);
  }

  private static long getOpen(int session) {
    return MONDAY + (session + session / 5 * 2L) * Times.DAY;
  }

  private static CalendarChange closeSession(Calendar calendar, int session) {
    long open = calendar.opens()[session];
    return new CalendarChange(
            open, calendar.closes()[session], new long[0], new long[0], FIXED_TIME)
        .withRecordTime(open - Times.HOUR);
  }

  /** Each key trades for a part of the time. A few ids are too large for a float64. */
  private static TestDataset generateFutures(Calendar calendar, SplittableRandom random) {
    List<RecordVersion> versions = new ArrayList<>();
    for (String key : List.of("ES", "ES:H", "ES:M", "NQ", "NQ:H", "CL:H")) {
      int firstSession = random.nextInt(6);
      int endSession = key.startsWith("ES") ? FIXED_SESSION_COUNT : random.nextInt(8, 24);
      for (int session = firstSession; session < endSession; session++) {
        for (long time = calendar.opens()[session] + Times.MINUTE;
            time < calendar.closes()[session];
            time += Times.HOUR) {
          if (random.nextInt(8) > 0) {
            double id = random.nextInt(250) == 0 ? 0x1p53 : 1;
            versions.add(
                new RecordVersion(
                    key, time, 0, time, false, Map.of("price", random.nextDouble(1, 2), "id", id)));
          }
        }
      }
    }
    return new TestDataset(
        "p",
        Schema.of(
            new Schema.Column("price", ColumnType.FLOAT64),
            new Schema.Column("id", ColumnType.INT64)),
        versions);
  }

  private static String generateFlow(SplittableRandom random) {
    var text =
        new StringBuilder("input p\ncalendar TEST\n")
            .append(
                choose(
                    random,
                    "bar 1h",
                    "bar 1h\nwindow 1d",
                    "bar 1h\nwindow week",
                    "bar 1d\nwindow week"))
            .append("\nlet root = key_part(1)\nlet price = last(p.price)\nlet x = ")
            .append(
                choose(
                    random,
                    "price",
                    "price",
                    "last(p.id)",
                    // It is infeasible for fewer than 3 keys.
                    "cs_optimize(price, [price], [1], 1, budget = 1, lower = 0, upper = 0.4)"));
    boolean hasKey = random.nextBoolean();
    text.append("\nlet y = ").append(hasKey ? "cs_max(x, by = root)" : "x");
    text.append("\nlet z = ").append(generateSeries(generateSeries("y", random), random));
    if (random.nextBoolean()) {
      text.append("\nstart ").append(choose(random, "2024-03-10", "2024-03-17", "2024-03-20"));
      text.append("\nstate peak = greatest(coalesce(prior(peak), 0), z) while z > 0");
      text.append("\noutput high = ").append(hasKey ? "cs_max(peak, by = root)" : "peak");
    } else {
      text.append("\noutput z = z");
    }
    return text + (hasKey ? "\nkey root\noutput traded = coalesce(y, 0)\n" : "\n");
  }

  private static String generateSeries(String argument, SplittableRandom random) {
    return choose(
            random,
            "X",
            "lag(restated(X), 2)",
            "ts_max(X, 3, min_count = 1, scope = \"time_of_day\")",
            "lag(restated(X), 1, scope = \"time_of_day\")",
            "ts_max(X, 3, min_count = 1, scope = \"session\")",
            "ts_forecast(restated(X), [restated(X)], 6, min_count = 3, refit = \"session\")")
        .replace("X", argument);
  }

  private static String choose(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
