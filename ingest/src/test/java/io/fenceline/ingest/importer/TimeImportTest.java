package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.ingest.table.SourceFile;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeImportTest {
  private static final String HEADER = "symbol,event_time,known_time\n";
  private static final String NEW_YORK = "'timezone': 'America/New_York'";

  /** The first day has a lunch break, and the second session ends at midnight in Auckland. */
  private static final Calendar AUCKLAND =
      new Calendar(
          parseTimes("2024-01-02T10:00+13:00", "2024-01-02T12:30+13:00", "2024-01-03T10:00+13:00"),
          parseTimes("2024-01-02T12:00+13:00", "2024-01-02T16:45+13:00", "2024-01-04T00:00+13:00"));

  private static final TimeContext CONTEXT =
      new TimeContext(
          Times.parse("2027-01-08"),
          name -> name.equals("NZ") ? Optional.of(AUCKLAND) : BuiltInCalendars.find(name),
          _ -> Optional.empty());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-05             | 'timezone': 'UTC'                                    | 2024-01-05T23:59:59.999999999Z
          2024-03-10             | 'timezone': 'America/New_York'                       | 2024-03-11T03:59:59.999999999Z
          2016-10-15             | 'timezone': 'America/Sao_Paulo'                      | 2016-10-16T02:59:59.999999999Z
          2017-02-18             | 'timezone': 'America/Sao_Paulo'                      | 2017-02-19T02:59:59.999999999Z
          20240105               | 'timezone': '+01:00', 'known_time_format': '%Y%m%d'  | 2024-01-05T22:59:59.999999999Z
          2024-01-05 00:00       | 'timezone': 'UTC', 'known_time_of_day': '00:00'      | 2024-01-05T00:00:00Z
          2024-01-05 01:00       | 'timezone': 'UTC', 'known_time_of_day': '00:00'      | 2024-01-05T01:00:00Z
          2024-01-05             | 'timezone': 'US/Eastern', 'known_time_of_day': '08:30' | 2024-01-05T13:30:00Z
          2024-01-05T00:00Z      | 'timezone': 'US/Eastern', 'known_time_of_day': '08:30' | 2024-01-05T13:30:00Z
          1704189600300000001    | 'time_unit': 'ms', 'known_time_unit': 'ns'           | 2024-01-02T10:00:00.300000001Z
          2027-01-15T00:00Z      | 'timezone': 'UTC'                                    | 2027-01-15T00:00:00Z
          2026-12-01 12:00       | 'timezone': 'America/Vancouver'                      | 2026-12-01T19:00:00Z
          2025-12-01 12:00       | 'timezone': 'America/Vancouver'                      | 2025-12-01T20:00:00Z
          """)
  void readsAKnownTime(String text, String options, String expected) {
    assertThat(createFixture(options).importText(HEADER + "A,2016-01-01T00:00Z," + text))
        .containsExactly("A|2016-01-01T00:00:00Z|" + expected + "|0|false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2016-10-16             | 'timezone': 'America/Sao_Paulo'                      | 2016-10-16T03:00:00Z
          2024-11-03 00:00       | 'event_time_shift': '1h', 'timezone': 'US/Eastern'   | 2024-11-03T05:00:00Z
          2024-01-02             | 'session_close': 'XNYS', 'timezone': 'Europe/Berlin' | 2024-01-02T21:00:00Z
          2024-01-02T14:30Z      | 'event_time_shift': '1m'                             | 2024-01-02T14:31:00Z
          1704205800             | 'event_time_shift': '-5m', 'time_unit': 's'          | 2024-01-02T14:25:00Z
          2024-03-10             | 'event_time_shift': '16h', 'timezone': 'US/Eastern'  | 2024-03-10T20:00:00Z
          2024-01-02             | 'session_close': 'XNYS'                              | 2024-01-02T21:00:00Z
          2024-07-03             | 'session_close': 'XNYS', 'timezone': 'US/Eastern'    | 2024-07-03T17:00:00Z
          2024-07-02 00:00-04:00 | 'session_close': 'XNYS'                              | 2024-07-02T20:00:00Z
          1704171600             | 'session_close': 'XNYS', 'timezone': 'US/Eastern', 'time_unit': 's' | 2024-01-02T21:00:00Z
          2024-01-02             | 'session_close': 'XNYS', 'event_time_shift': '15m'   | 2024-01-02T21:15:00Z
          2024-01-02             | 'session_close': 'NZ', 'timezone': 'Pacific/Auckland' | 2024-01-02T03:45:00Z
          2024-01-03             | 'session_close': 'NZ', 'timezone': 'Pacific/Auckland' | 2024-01-03T11:00:00Z
          """)
  void countsTheKnownDelayFromTheResultingEventTime(String text, String options, String expected) {
    String knownTime = Times.format(Times.parse(expected) + Times.MINUTE);

    assertThat(
            createFixture(options).withKnownDelay("1m").importText("symbol,event_time\nA," + text))
        .containsExactly("A|%s|%s|0|false".formatted(expected, knownTime));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-03,2024-01-08T00:00Z        | 'session_close': 'XNYS', 'timezone': 'Asia/Singapore' | --timezone America/New_York
          2014-01-03,2024-01-08T00:00Z        | 'session_close': 'XNYS', 'timezone': 'Asia/Singapore' | --timezone America/New_York
          2024-01-02,2024-01-05T00:00:00.000  | 'timezone': 'UTC'               | all midnight
          2024-11-03 00:00,2024-11-08T00:00Z  | 'event_time_shift': '1d', 'timezone': 'US/Eastern' | daylight-saving
          2024-01-06,2024-01-08T00:00Z        | 'session_close': 'XNYS'         | not the day of a session
          2028-01-03,2024-01-08T00:00Z        | 'session_close': 'XNYS'         | which ends on 2027-12-31
          2014-01-02,2024-01-08T00:00Z        | 'session_close': 'XNYS'         | Pass the exchange's --timezone
          2024-01-02,2024-01-08T00:00Z        | 'session_close': 'NZ'           | spans two UTC dates
          2024-01-02T15:00Z,2024-01-08T00:00Z | 'session_close': 'XNYS'         | --session-close needs a date
          2024-01-02,2024-01-08T00:00Z        | 'session_close': 'XLON'         | Invalid --session-close 'XLON'
          2024-01-02T15:00Z,2024-01-08T00:00Z | 'event_time_shift': '1 min'     | Invalid --event-time-shift
          2261-12-31T15:00Z,2024-01-08T00:00Z | 'event_time_shift': '36500d'    | outside the supported years
          2024-01-02T15:00Z,2024-01-08T09:00Z | 'known_time_of_day': '08:30'    | --known-time-of-day needs dates
          2024-01-02T15:00Z,2024-01-08        | 'known_time_of_day': '25:00'    | Invalid --known-time-of-day
          2024-01-02T15:00Z,2024-01-08        | 'known_at': '2024-01-10T00:00Z' | --known-at would replace
          2024-01-02T15:00Z,2024-01-08        | 'timezone': 'Mars/Olympus'      | Invalid --timezone
          2024-01-02T15:00Z,2027-01-15T00:01Z | 'timezone': 'UTC'               | more than 7 days ahead
          1704189600250,1704189600300000001   | 'time_unit': 'ms'               | --known-time-unit
          1704189600250000000,1704189600300   | 'time_unit': 'ns'               | column 'known_time': '1704189600300' is 1970
          2-Jan-62,2024-01-08T00:00Z          | 'timezone': 'UTC', 'time_format': 'd-MMM-yy' | four digits
          """)
  void refusesATimeWithItsRemedy(String times, String options, String expected) {
    assertThatThrownBy(() -> createFixture(options).importText(HEADER + "A," + times))
        .hasMessageContaining(expected);
  }

  @Test
  void refusesAUtcMidnightThatIsNoDateInTheTimeZone() {
    var london =
        new ImportFixture(
            "'time_unit': 's', 'timezone': 'Europe/London', 'known_time_of_day': '18:00'");
    String winter = "symbol,event_time,known_time\nA,1706745600,1706745600\n";

    assertThatThrownBy(() -> london.importText(winter + "B,1706745600,1722470400"))
        .hasMessageContainingAll("line 3", "midnight in UTC");
    assertThat(london.importText(winter + "B,1706745600,2024-08-01T01:00:00+01:00")).hasSize(2);
  }

  /** The second time is London's midnight in summer. */
  @Test
  void refusesAMidnightOfAZoneWithOtherDaylightSavingRules() {
    var utc =
        new ImportFixture("'time_unit': 's', 'timezone': 'UTC', 'known_time_of_day': '18:00'");
    String winter = "symbol,event_time,known_time\nA,1706745600,1706745600\n";

    assertThatThrownBy(() -> utc.importText(winter + "B,1706745600,1722466800"))
        .hasMessageContainingAll("line 3", "daylight-saving");
    assertThat(utc.importText(winter + "B,1706745600,2024-07-31T23:00:00Z")).hasSize(2);
  }

  @Test
  void refusesAZoneNameThatOnlyContainsTheExpectedName() {
    var newYork =
        new ImportFixture("'time_format': 'yyyy-MM-dd HH:mm z', 'timezone': 'America/New_York'")
            .withKnownDelay("0s");

    assertThatThrownBy(() -> newYork.importText("symbol,event_time\nA,2024-01-02 12:00 AEST"))
        .hasMessageContaining("names another time zone");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          03T14:30, 03T21:00, , Asia/Singapore, 04, calendar add ADDED FILE --timezone
          03T14:30, 03T21:00, , Asia/Singapore, 01, calendar add ADDED FILE --timezone
          03T14:30, 03T21:00, , Pacific/Auckland, 04, calendar add ADDED FILE --timezone
          03T09:00, 04T01:00, , Pacific/Auckland, 04, calendar add ADDED FILE --timezone
          03T21:00, 04T03:45, , Pacific/Auckland, 04,
          03T00:00, 03T06:00, , America/Los_Angeles, 02, calendar add ADDED FILE --timezone
          03T09:00, 04T01:00, America/New_York, Pacific/Auckland, 04, Pass --timezone America/New_York
          03T14:30, 03T21:00, Asia/Singapore, Asia/Singapore, 04,
          03T09:00, 04T01:00, , America/New_York, 03,
          02T23:00, 03T22:00, , America/Chicago, 03,
          03T01:00, 03T09:00, , America/New_York, 03,
          02T07:30, 03T06:15, , Asia/Tokyo, 03, calendar add ADDED FILE --timezone
          02T07:30, 03T06:15, Asia/Tokyo, Asia/Tokyo, 03,
          07T22:00, 12T15:00, , America/New_York, 12,
          """)
  void checksTheTimeZoneOfAnAddedCalendar(
      String open,
      String close,
      String exchangeZone,
      String zone,
      String day,
      String expectedError) {
    var calendar =
        new Calendar(parseTimes("2024-01-" + open + "Z"), parseTimes("2024-01-" + close + "Z"));
    var fixture =
        new ImportFixture("'session_close': 'ADDED', 'timezone': '%s'".formatted(zone))
            .withTimeContext(
                new TimeContext(
                    CONTEXT.nowNanos(),
                    _ -> Optional.of(calendar),
                    _ -> Optional.ofNullable(exchangeZone)))
            .withKnownDelay("0s");
    String text = "symbol,event_time\nA,2024-01-" + day;

    if (expectedError == null) {
      assertThat(fixture.importText(text).getFirst()).startsWith("A|2024-01-" + close);
    } else {
      assertThatThrownBy(() -> fixture.importText(text)).hasMessageContaining(expectedError);
    }
  }

  @Test
  void shiftsAMidnightAmongTimesOfDayByElapsedTime() {
    var fixture = createFixture("'event_time_shift': '4h', " + NEW_YORK).withKnownDelay("0s");

    assertThat(
            fixture
                .importText("symbol,event_time\nA,2024-03-10 00:00\nA,2024-03-10 08:00")
                .getFirst())
        .startsWith("A|2024-03-10T09:00:00Z");
  }

  @Test
  void acceptsKnownMidnightsBeforeATimeOfDayInALaterChunk() {
    String text =
        "symbol,event_time,known_time\n"
            + "A,2024-01-02 10:00,2024-01-03 00:00\n".repeat(100_000)
            + "A,2024-01-02 11:00,2024-01-03 01:00";

    assertThat(createFixture(NEW_YORK).withRepeats(Repeats.RECORDS).importText(text))
        .hasSize(100_001);
  }

  @Test
  void givesDatesBeforeTheCalendarItsLatestClosingTime() {
    var fixture = createFixture("'session_close': 'XNYS', " + NEW_YORK).withKnownDelay("0s");

    assertThat(fixture.importText("symbol,event_time\nA,1999-07-01"))
        .containsExactly("A|1999-07-01T20:00:00Z|1999-07-01T20:00:00Z|0|false");
    assertThat(fixture.getNotes()).singleElement().asString().contains("2015-01-02", "16:00");
  }

  @Test
  void joinsDateAndTimeColumns() {
    var fixture =
        createFixture(
            "'event_time': 'Date,Time', 'known_time': 'Date,Seen', 'time_format': '%Y.%m.%d %H:%M', "
                + NEW_YORK);

    assertThat(fixture.importText("symbol,Date,Time,Seen,Close\nA,2024.01.02,09:00,09:05,1.5"))
        .containsExactly("A|2024-01-02T14:00:00Z|2024-01-02T14:05:00Z|0|false|1.5");
    assertThatThrownBy(() -> fixture.importText("symbol,Date,Time,Seen\nA,2024.01.02,,09:05"))
        .hasMessageContaining("line 2, column 'Time': '' is empty");
  }

  @Test
  void refusesEventDatesBesideTheirTimesOfDay() {
    String options = "'event_time': 'Date', 'timezone': 'UTC'";
    var fixture = createFixture(options).withKnownDelay("1m").withRepeats(Repeats.RECORDS);
    String text = "symbol,Date,Time\nA,2024-01-02,18:50";

    assertThatThrownBy(() -> fixture.importText(text))
        .hasMessageContaining("--event-time Date,Time");
    assertThat(fixture.importText("symbol,Date,Time\nB,2024-01-02,00:00")).hasSize(1);
    assertThat(fixture.withOptions(options + ", 'event_time_shift': '0s'").importText(text))
        .hasSize(1);
  }

  @Test
  void takesEachFilesKnownTimeFromItsName() {
    var fixture =
        createFixture("'timezone': 'UTC', 'known_time_from_filename': '([0-9-]{10})'")
            .withRepeats(Repeats.REVISIONS);

    assertThat(
            fixture.importFiles(
                List.of(
                    createFile(
                        "2020-01-01/s_2024-01-10.csv", "symbol,event_time,v\nA,2024-01-06,5"),
                    createFile("s_2024-01-17.csv", "symbol,event_time,v\nA,2024-01-06,7"))))
        .containsExactly(
            "A|2024-01-06T00:00:00Z|2024-01-10T23:59:59.999999999Z|0|false|5.0",
            "A|2024-01-06T00:00:00Z|2024-01-17T23:59:59.999999999Z|0|false|7.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'known_time_from_filename': '(x+)'                   | does not match
          'known_time_from_filename': 'a+'                     | with a group
          'known_time_from_filename': '(a+'                    | Unclosed group
          'known_time_from_filename': '(.*a){20}x'             | at most 100000 steps
          'known_time_from_filename': '([0-9]+)'               | --known-time-format %Y%m%d
          'known_time_from_filename': '(a)', 'known_at': '2024' | cannot be combined
          'known_at': '2024-01-10'                             | --timezone
          'known_at': '2027-02-01T00:00Z'                      | more than 7 days ahead
          """)
  void refusesAnInvalidKnownTimeOfAFile(String options, String expected) {
    var file = createFile("a".repeat(40) + "20240110", "symbol,event_time\nA,2024-01-06T00:00Z");

    assertThatThrownBy(() -> createFixture(options).importFiles(List.of(file)))
        .hasMessageContaining(expected);
  }

  @Test
  void refusesAnIsolatedTimeIn1970AfterTheFirstChunk() {
    String rows =
        IntStream.range(0, 300_000)
            .mapToObj(row -> "A," + (1_704_207_600L + row) + "\n")
            .collect(Collectors.joining());
    var fixture = createFixture("'time_unit': 's'").withKnownDelay("0s");

    assertThatThrownBy(() -> fixture.importText("symbol,event_time\n" + rows + "A,0"))
        .hasMessageContainingAll("line 300002, column 'event_time': '0'", "decades later");
  }

  @Test
  void refusesAFileInAnotherUnitThanTheOthers() {
    var files =
        List.of(
            createFile("new.csv", "symbol,event_time\nA,1735689600000000"),
            createFile("old.csv", "symbol,event_time\nA,1735603200000"));

    assertThatThrownBy(
            () -> createFixture("'time_unit': 'us'").withKnownDelay("0s").importFiles(files))
        .hasMessageContainingAll("old.csv, line 2", "Check --time-unit us");
  }

  @Test
  void acceptsHistoryThatPassesThrough1970() {
    var fixture = createFixture("'time_unit': 's'").withKnownDelay("0s");

    assertThat(fixture.importText("symbol,event_time\nA,0\nA,315532800\nA,1704207600")).hasSize(3);
    assertThat(createFixture("").importText(HEADER + "A,1970-01-01T00:00Z,2024-01-04T16:00Z"))
        .hasSize(1);
  }

  @Test
  void readsTheVersionOfTheTimeZoneDatabase() {
    assertThat(TimeZoneRules.getDatabaseVersion()).matches("20\\d\\d[a-z]+");
  }

  private static ImportFixture createFixture(String options) {
    return new ImportFixture(options).withTimeContext(CONTEXT);
  }

  private static SourceFile createFile(String name, String text) {
    return SourceFile.of(name, text.getBytes(UTF_8));
  }

  private static long[] parseTimes(String... texts) {
    return Arrays.stream(texts).mapToLong(Times::parse).toArray();
  }
}
