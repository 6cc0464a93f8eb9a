package io.fenceline.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CalendarChangeTest {
  private static final Calendar XNYS = BuiltInCalendars.find("XNYS").orElseThrow();

  private static CalendarChange createClosure(String date, String fixedTime) {
    long start = Times.parse(date);
    return new CalendarChange(
        start, start + Times.DAY, new long[0], new long[0], Times.parse(fixedTime));
  }

  /** The hash is that of the sessions in exchange_calendars 4.8. */
  @Test
  void historyFrom2000EndsWithTheSessionsOfXnys() {
    Calendar whole = BuiltInCalendars.find("XNYS-2000").orElseThrow();

    assertThat(whole.getId())
        .hasToString("4c23b6a1169dce053ffc1500b2a6e6eedaa0e786a106a3176672755da3f3f8d9");
    assertThat(Arrays.copyOfRange(whole.closes(), 3_773, whole.getSessionCount()))
        .isEqualTo(XNYS.closes());
    assertThat(BuiltInCalendars.getChangeKey(whole)).isEqualTo(XNYS.getId());
  }

  /** East of UTC, a local date's morning and afternoon can lie on two UTC dates. */
  @Test
  void updateListsEachDateThatLosesASession() {
    long[] opens =
        Stream.of("01T02", "01T22", "02T02", "02T22")
            .mapToLong(hour -> Times.parse("2024-10-" + hour + ":00Z"))
            .toArray();
    var calendar =
        new Calendar(opens, Arrays.stream(opens).map(open -> open + Times.HOUR).toArray());
    var closure = new CalendarChange(opens[1], opens[2] + Times.HOUR, new long[0], new long[0], 0);

    assertThat(
            closure.toUpdate(calendar, Times.parse("2025-01-01")).listCorrectedClosures(calendar))
        .containsExactly(LocalDate.of(2024, 10, 1), LocalDate.of(2024, 10, 2));
  }

  /** Friday 2024-05-31 is closed. Thursday ends the week and month unless it had begun. */
  @ParameterizedTest
  @CsvSource({
    "2024-05-29T20:00Z, 2024-05-30T20:00Z, 2024-05-30T20:00Z, 0",
    "2024-05-30T20:00Z, 2024-06-07T20:00Z, 2024-06-28T20:00Z, 1"
  })
  void begunSessionsKeepTheirOutlook(
      String fixedTime, String weekEnd, String monthEnd, int thursdaysCount) {
    Calendar changed = XNYS.applyChanges(List.of(createClosure("2024-05-31", fixedTime)));
    var days = new Schedule(changed, Times.DAY, Times.DAY, 0);
    long wednesday = days.findBar(Times.parse("2024-05-29"));

    assertThat(changed.getId()).isEqualTo(XNYS.getId());
    assertThat(findNextEnd(changed, Period.WEEK)).isEqualTo(Times.parse(weekEnd));
    assertThat(findNextEnd(changed, Period.MONTH)).isEqualTo(Times.parse(monthEnd));
    assertThat(DateField.SESSIONS_LEFT_IN_MONTH.computeValue(days, wednesday)).isEqualTo(2);
    assertThat(DateField.SESSIONS_LEFT_IN_MONTH.computeValue(days, wednesday + 1))
        .isEqualTo(thursdaysCount);
  }

  @Test
  void sessionsThatBeganBeforeAClosureWasRecordedDoNotKnowIt() {
    CalendarChange closure = createClosure("2024-05-31", "2020-01-01");
    Calendar changed =
        XNYS.applyChanges(List.of(closure.withRecordTime(Times.parse("2024-05-29T15:00Z"))));
    var days = new Schedule(changed, Times.DAY, Times.DAY, 0);
    long wednesday = days.findBar(Times.parse("2024-05-29"));

    assertThat(DateField.SESSIONS_LEFT_IN_MONTH.computeValue(days, wednesday)).isEqualTo(2);
    assertThat(DateField.SESSIONS_LEFT_IN_MONTH.computeValue(days, wednesday + 1)).isZero();
    assertThat(changed.getVersion()).isNotEqualTo(XNYS.applyChanges(List.of(closure)).getVersion());
  }

  @Test
  void lateExtensionCompletesTheLastWeekAndMonth() {
    int count = XNYS.findSession(Times.parse("2024-05-30"));
    var truncated =
        new Calendar(Arrays.copyOf(XNYS.opens(), count), Arrays.copyOf(XNYS.closes(), count));
    CalendarChange extension =
        CalendarChange.findChange(truncated, XNYS, Long.MIN_VALUE).orElseThrow();

    Calendar changed =
        truncated.applyChanges(
            List.of(
                createClosure("2024-05-21", "2020-01-01").withRecordTime(Times.parse("2025-01-01")),
                extension.withRecordTime(Times.parse("2025-01-01"))));

    int sessionBeforeClosure = changed.findSession(Times.parse("2024-05-20"));
    assertThat(changed.getOutlook(sessionBeforeClosure))
        .isEqualTo(XNYS.getOutlook(sessionBeforeClosure));
    assertThat(changed.getOutlook(count - 3)).isEqualTo(XNYS.getOutlook(count - 2));
    assertThat(changed.getOutlook(count - 2)).isEqualTo(XNYS.getOutlook(count - 1));
  }

  /** Friday 2024-05-10 is closed, and then two extensions complete the month. */
  @ParameterizedTest
  @CsvSource({"2020-01-01, 15", "2024-05-09T20:00Z, NaN"})
  void incompleteMonthDoesNotKnowALaterClosure(String fixedTime, double expectedCount) {
    long recordTime = Times.parse("2025-01-01");
    int start = XNYS.findSession(Times.parse("2024-05-15"));
    Calendar calendar =
        new Calendar(Arrays.copyOf(XNYS.opens(), start), Arrays.copyOf(XNYS.closes(), start))
            .applyChanges(
                List.of(createClosure("2024-05-10", "2020-01-01").withRecordTime(recordTime)));

    for (int end : new int[] {start + 3, start + 30}) {
      long[] opens = Arrays.copyOfRange(XNYS.opens(), start, end);
      long[] closes = Arrays.copyOfRange(XNYS.closes(), start, end);
      calendar =
          calendar.applyChanges(
              List.of(
                  new CalendarChange(
                          opens[0], XNYS.closes()[end - 1], opens, closes, Times.parse(fixedTime))
                      .withRecordTime(recordTime)));
      start = end;
    }

    assertThat(calendar.getOutlook(calendar.findSession(Times.parse("2024-05-09"))))
        .isEqualTo(new Outlook(false, false, expectedCount));
  }

  @Test
  void updateCorrectsThePastAndHidesAFutureClosure() {
    Calendar corrected = createClosure("2024-05-10", "2020-01-01").replaceSessions(XNYS);
    Calendar target = createClosure("2024-05-31", "2020-01-01").replaceSessions(corrected);
    CalendarChange update = CalendarChange.findChange(XNYS, target, Long.MIN_VALUE).orElseThrow();

    Calendar changed = XNYS.applyChanges(List.of(update.toUpdate(XNYS, Times.parse("2024-05-20"))));

    int session = XNYS.findSession(Times.parse("2024-05-09"));
    assertThat(changed.closes()).isEqualTo(target.closes());
    assertThat(changed.getOutlook(session)).isEqualTo(corrected.getOutlook(session));
  }

  private static Calendar moveOpen(String open, String now) {
    long[] opens = XNYS.opens().clone();
    opens[XNYS.findSession(Times.parse("2024-05-10"))] = Times.parse(open);
    CalendarChange update =
        CalendarChange.findChange(XNYS, new Calendar(opens, XNYS.closes()), Long.MIN_VALUE)
            .orElseThrow();
    return XNYS.applyChanges(List.of(update.toUpdate(XNYS, Times.parse(now))));
  }

  @ParameterizedTest
  @CsvSource({"2024-05-10T16:00Z, 2024-05-10T14:00Z", "2024-05-10T12:00Z, 2024-05-10T13:00Z"})
  void openThatMovesAcrossThePresentChangesNoOutlook(String open, String now) {
    int session = XNYS.findSession(Times.parse("2024-05-09"));

    assertThat(moveOpen(open, now).getOutlook(session)).isEqualTo(XNYS.getOutlook(session));
  }

  /** One update moves the session of 2024-05-10, from 13:30 to 20:00, and closes 2024-05-31. */
  @ParameterizedTest
  @CsvSource({"21:00, 20:30, 22:00", "13:00, 10:00, 12:00", "15:00, 14:00, 20:00"})
  void movedSessionIsCountedOnceAndDoesNotKnowALaterClosure(String now, String open, String close) {
    int session = XNYS.findSession(Times.parse("2024-05-10"));
    long[] opens = XNYS.opens().clone();
    long[] closes = XNYS.closes().clone();
    opens[session] = Times.parse("2024-05-10T" + open + "Z");
    closes[session] = Times.parse("2024-05-10T" + close + "Z");
    Calendar target =
        createClosure("2024-05-31", "2020-01-01").replaceSessions(new Calendar(opens, closes));
    CalendarChange update = CalendarChange.findChange(XNYS, target, Long.MIN_VALUE).orElseThrow();

    Calendar changed =
        XNYS.applyChanges(List.of(update.toUpdate(XNYS, Times.parse("2024-05-10T" + now + "Z"))));

    assertThat(changed.getOutlook(session - 1)).isEqualTo(XNYS.getOutlook(session - 1));
    assertThat(changed.getOutlook(session)).isEqualTo(XNYS.getOutlook(session));
  }

  private static long findNextEnd(Calendar calendar, Period period) {
    var schedule = new Schedule(calendar, Times.DAY, period.getDuration(), 0);
    return schedule.getWindowEnd(schedule.findWindowAtOrBefore(Times.parse("2024-05-29")) + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "2024-05-31, 2024-05-31T13:31Z, would alter windows",
    "2015-01-02, 2014-01-01, numbered from there",
    "2027-12-31, 2024-01-01, last session"
  })
  void refusesClosure(String date, String fixedTime, String expectedText) {
    assertThatThrownBy(() -> createClosure(date, fixedTime).checkApplicable(XNYS))
        .hasMessageContaining(expectedText);
  }

  @Test
  void findsTheLeastChange() {
    var calendar = new Calendar(new long[] {0, 10, 20, 30}, new long[] {10, 20, 30, 40});
    var target = new Calendar(new long[] {0, 12, 30}, new long[] {10, 15, 40});

    CalendarChange change = CalendarChange.findChange(calendar, target, 10).orElseThrow();

    assertThat(change.opens()).containsExactly(12);
    assertThat(change.replaceSessions(calendar)).isEqualTo(target);
    assertThat(CalendarChange.findChange(target, target, 10)).isEmpty();
  }
}
