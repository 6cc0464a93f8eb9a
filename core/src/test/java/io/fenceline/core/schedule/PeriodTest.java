package io.fenceline.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeriodTest {
  @ParameterizedTest
  @CsvSource({
    "WEEK, 2024-03-26, 2024-03-28T20:00:00Z, 2024-04-05T20:00:00Z, 10",
    "MONTH, 2024-10-01, 2024-10-31T20:00:00Z, 2024-11-29T18:00:00Z, 46"
  })
  void windowsEndWithTheLastSession(
      Period period, String date, String end, String nextEnd, int maxBarCount) {
    var schedule =
        new Schedule(
            BuiltInCalendars.find("XNYS").orElseThrow(), 5 * Times.HOUR, period.getDuration(), 0);

    long window = schedule.findWindowAtOrBefore(Times.parse(date)) + 1;

    assertThat(schedule.getWindowEnd(window)).isEqualTo(Times.parse(end));
    assertThat(schedule.getBarEnd(schedule.getLastBarOfWindow(window + 1)))
        .isEqualTo(Times.parse(nextEnd));
    assertThat(schedule.getMaxBarsPerWindow()).isEqualTo(maxBarCount);
  }
}
