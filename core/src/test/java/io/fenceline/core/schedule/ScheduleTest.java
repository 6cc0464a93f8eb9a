package io.fenceline.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final Calendar XNYS = BuiltInCalendars.find("XNYS").orElseThrow();
  private static final Schedule HOURLY = new Schedule(XNYS, Times.HOUR, 2 * Times.HOUR, 0);

  @Test
  void barIncludesItsEndAndExcludesItsStart() {
    var schedule = new Schedule(null, Times.MINUTE, Times.MINUTE, 0);

    assertThat(
            LongStream.of(-Times.MINUTE, -1, 59 * Times.SECOND, Times.MINUTE, Times.MINUTE + 1)
                .map(schedule::findBar))
        .containsExactly(-1L, 0L, 1L, 1L, 2L);
  }

  @Test
  void calendarBarsTileTime() {
    for (long bar = 0; bar <= HOURLY.getLastBar(); bar++) {
      assertThat(HOURLY.findBar(HOURLY.getBarStart(bar))).isEqualTo(bar - 1);
      assertThat(HOURLY.findBar(HOURLY.getBarStart(bar) + 1)).isEqualTo(bar);
      assertThat(HOURLY.findBar(HOURLY.getBarEnd(bar) + 1)).isEqualTo(bar + 1);
    }
  }

  @Test
  void earlyCloseEndsTheLastBarAndWindow() {
    long close = Times.parse("2024-11-29T18:00:00Z");
    long window = HOURLY.findWindowAtOrBefore(close + Times.DAY);

    assertThat(HOURLY.getWindowEnd(window)).isEqualTo(close);
    assertThat(HOURLY.getBarOfSession(HOURLY.getLastBarOfWindow(window))).isEqualTo(3);
  }

  @Test
  void builtInSessionsOpenAtHalfPastNineInNewYork() {
    assertThat(
            Arrays.stream(XNYS.opens())
                .mapToObj(open ->
                    LocalTime.ofInstant(Times.toInstant(open), ZoneId.of("America/New_York"))))
        .containsOnly(LocalTime.of(9, 30));
  }

  @Test
  void countsTheSessionsOfAYear() {
    var daily = new Schedule(XNYS, Times.DAY, Times.DAY, 0);

    assertThat(daily.findWindowAtOrBefore(Times.parse("2015-01-01"))).isEqualTo(-1);
    assertThat(daily.findWindowAtOrBefore(Times.parse("2016-01-01"))).isEqualTo(251);
  }

  @Test
  void refusesRangeOutsideCalendar() {
    assertThatThrownBy(() -> HOURLY.requireCovered("from", Times.parse("2014-06-01")))
        .hasMessageContaining("from=2014-06-01T00:00:00Z is outside");
  }

  @Test
  void refusesOverlappingSessions() {
    assertThatThrownBy(() -> new Calendar(new long[] {0, 5}, new long[] {10, 20}))
        .hasMessageContaining("Session 2");
  }
}
