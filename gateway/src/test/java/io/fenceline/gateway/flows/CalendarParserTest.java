package io.fenceline.gateway.flows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CalendarParserTest {
  @Test
  void readsColumnsByNameWithByteOrderMarkAndOffsets() {
    String text =
        "\uFEFFClose,note,Open\r\n\r\n2024-01-02T16:00:00-05:00,\"a,b\",2024-01-02 14:30:00Z\r\n";

    assertThat(CalendarParser.parseCalendar(text.getBytes(UTF_8)))
        .isEqualTo(
            new Calendar(
                new long[] {Times.parse("2024-01-02T14:30:00Z")},
                new long[] {Times.parse("2024-01-02T21:00:00Z")}));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                        | expected open,close
          start,end;2024-01-02,2024-01-03           | has columns [start, end]
          open,close                                | needs 1 to
          open,close;2024-01-02                     | not valid CSV
          open,close;2024-01-02,2024-01-02T16:00:00 | line 2, column close
          open,close;2024-01-03,2024-01-02          | must close within 7 days after it opens
          """)
  void namesWhatIsWrong(String lines, String expectedMessage) {
    assertThatThrownBy(() -> CalendarParser.parseCalendar(lines.replace(';', '\n').getBytes(UTF_8)))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining(expectedMessage);
  }
}
