package io.fenceline.ingest.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionClosesTest {
  private static final LocalDate FIRST_DATE = LocalDate.of(2024, 7, 8);
  private static final int DAY_COUNT = 5;
  private static final long STEP = Times.DAY / 8;

  /** A stored row counts only at a close that was its date's last in a version of the calendar. */
  @ParameterizedTest
  @ValueSource(strings = {"+00:00", "+13:00", "-05:00"})
  void selectsTheLastCloseOrThatOfAStoredRow(String offset) {
    TimeZoneRules zone = TimeZoneRules.parseName(offset);
    long start = Times.parse(FIRST_DATE + "T00:00" + offset);
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      long[][] days = new long[DAY_COUNT][];
      Arrays.setAll(days, day -> generateBounds(start + day * Times.DAY, 2, random));
      Calendar calendar = createCalendar(days);
      Set<Long> lastCloses = new HashSet<>();
      for (int step = 0; step < 8; step++) {
        Arrays.stream(days)
            .filter(bounds -> bounds.length > 0)
            .forEach(bounds -> lastCloses.add(bounds[bounds.length - 1]));
        for (int day : random.ints(random.nextInt(1, 3), 1, DAY_COUNT).toArray()) {
          days[day] = generateBounds(start + day * Times.DAY, random.nextInt(4), random);
        }
        calendar =
            calendar.applyChanges(
                CalendarChange.findChange(calendar, createCalendar(days), Long.MIN_VALUE).stream()
                    .toList());

        for (int day :
            IntStream.range(0, DAY_COUNT).filter(each -> days[each].length > 0).toArray()) {
          List<Long> storedTimes =
              LongStream.of(generateBounds(start + day * Times.DAY, 1, random)).boxed().toList();
          long close = days[day][days[day].length - 1];
          long expectedTime =
              storedTimes.contains(close)
                  ? close
                  : storedTimes.reversed().stream()
                      .filter(lastCloses::contains)
                      .findFirst()
                      .orElse(close);
          var closes =
              new SessionCloses(
                  "DESK",
                  calendar,
                  zone,
                  zone,
                  0,
                  time -> storedTimes.contains(time) ? Map.of("A", Set.of(0L)) : Map.of());

          assertThat(
                  closes.selectStoredTime(
                      "A", null, closes.resolveDate(FIRST_DATE.plusDays(day), zone)))
              .as("seed=%d, step=%d, day=%d", seed, step, day)
              .isEqualTo(expectedTime);
        }
      }
    }
  }

  /** Returns one day's opens and closes in turn. */
  private static long[] generateBounds(long dayStart, int sessionCount, SplittableRandom random) {
    return random
        .longs(1, 9)
        .distinct()
        .limit(2L * sessionCount)
        .sorted()
        .map(index -> dayStart + index * STEP)
        .toArray();
  }

  private static Calendar createCalendar(long[][] days) {
    long[] bounds = Arrays.stream(days).flatMapToLong(LongStream::of).toArray();
    return new Calendar(
        IntStream.range(0, bounds.length / 2).mapToLong(index -> bounds[2 * index]).toArray(),
        IntStream.range(0, bounds.length / 2).mapToLong(index -> bounds[2 * index + 1]).toArray());
  }
}
