package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row that is skipped as a header or footer is refused if its event time can be converted. */
class SkippedRowTest {
  private static final String NAMES = "'column_names': ['symbol', 'event_time', 'x'], ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'time_unit': 'ms'                        | 1704189600000         | 1704276000000
          'time_format': '%b %d %Y'                | Jan 11 2024           | Jan 12 2024
          'time_format': 'yyyyMMdd-HH:mm:ss[.SSS]' | 20240103-09:30:00.125 | 20240103-09:30:01
          'period': 'end'                          | 2023-12               | 2024M1
          'session_close': 'XNYS'                  | 2024-01-02            | 2024-01-03
          """)
  void refusesADataRowInEachPositionAndNotation(String notation, String first, String second) {
    String options = notation + ", 'timezone': 'America/New_York', ";
    String header = "symbol,event_time,x\n";
    String rows = "A,%s,1\nA,%s,2\n".formatted(first, second);

    assertRefused(options + NAMES + "'header_rows': 1", rows, "header row");
    assertRefused(options + NAMES + "'header_rows': 2", rows.replace(',', ';'), "header row");
    assertRefused(options + "'header_rows': 2", header + rows, "header row");
    assertRefused(options + "'footer_rows': 1", header + rows, "footer");
    assertThat(createFixture(options + NAMES + "'header_rows': 1").importText("0,1,2\n" + rows))
        .hasSize(2);
    assertThat(createFixture(options + "'footer_rows': 1").importText(header + rows + "Total,,3"))
        .hasSize(2);
  }

  @Test
  void skipsARowAboveAReplacedHeader() {
    String text = "A,2024-01-01T10:00Z,0\na,b,c\nA,2024-01-02T10:00Z,1\n";

    assertThat(createFixture(NAMES + "'header_rows': 2").importText(text)).hasSize(1);
  }

  private static void assertRefused(String options, String text, String role) {
    assertThatThrownBy(() -> createFixture(options).importText(text))
        .hasMessageContainingAll("this row holds data", role);
  }

  private static ImportFixture createFixture(String options) {
    return new ImportFixture(options).withKnownDelay("0s");
  }
}
