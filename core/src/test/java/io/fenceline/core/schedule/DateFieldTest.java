package io.fenceline.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateFieldTest {
  private static final Schedule NEW_YORK =
      new Schedule(BuiltInCalendars.find("XNYS").orElseThrow(), Times.HOUR, Times.HOUR, 0);

  @ParameterizedTest
  @CsvSource({
    "2024-03-01, 3, 5, 19",
    "2024-03-28, 3, 4, 0",
    "2024-04-01, 4, 1, 21",
    "2027-12-30, 12, 4, 1"
  })
  void describesTheSession(String date, double month, double dayOfWeek, double sessionsLeft) {
    assertThat(computeFields(NEW_YORK, date + "T16:00:00Z"))
        .containsExactly(month, dayOfWeek, sessionsLeft);
  }

  @Test
  void sessionThatOpensBeforeMidnightHasTheDateOfItsMiddle() {
    var calendar =
        new Calendar(
            new long[] {Times.parse("2024-01-31T23:00:00Z")},
            new long[] {Times.parse("2024-02-01T05:00:00Z")});

    assertThat(
            computeFields(
                new Schedule(calendar, Times.MINUTE, Times.MINUTE, 0), "2024-01-31T23:01:00Z"))
        .containsExactly(2, 4, Double.NaN);
  }

  @Test
  void barThatEndsAtMidnightHasTheDateThatItCovers() {
    var schedule = new Schedule(null, Times.DAY, Times.DAY, 0);
    long bar = schedule.findBar(Times.parse("2024-04-01T00:00:00Z"));

    assertThat(DateField.MONTH.computeValue(schedule, bar)).isEqualTo(3);
    assertThat(DateField.DAY_OF_WEEK.computeValue(schedule, bar)).isEqualTo(7);
  }

  private static double[] computeFields(Schedule schedule, String time) {
    return Stream.of(DateField.MONTH, DateField.DAY_OF_WEEK, DateField.SESSIONS_LEFT_IN_MONTH)
        .mapToDouble(field -> field.computeValue(schedule, schedule.findBar(Times.parse(time))))
        .toArray();
  }
}
