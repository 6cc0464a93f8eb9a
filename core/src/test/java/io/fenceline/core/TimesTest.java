package io.fenceline.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimesTest {
  @ParameterizedTest
  @CsvSource({
    "2024-01-02, 2024-01-02T00:00:00Z",
    "2024-01-02 09:30-05:00, 2024-01-02T14:30:00Z",
    "1969-12-31T23:59:59.999999999Z, 1969-12-31T23:59:59.999999999Z"
  })
  void formatsParsedTimeInUtc(String text, String expected) {
    assertThat(Times.format(Times.parse(text))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3023-01-01, outside the supported years", "2024-01-02T09:30:00, with an offset"})
  void refusesOverflowAndMissingOffset(String text, String expectedMessage) {
    assertThatThrownBy(() -> Times.parse(text)).hasMessageContaining(expectedMessage);
  }
}
