package io.fenceline.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteSizesTest {
  @ParameterizedTest
  @CsvSource({"900, 900, 900 B", "2kB, 2000, 2.0 KiB", "1.5 GiB, 1610612736, 1.5 GiB"})
  void parsesAndFormatsSizes(String text, long expected, String formatted) {
    assertThat(ByteSizes.parse(text)).isEqualTo(expected);
    assertThat(ByteSizes.format(expected)).isEqualTo(formatted);
  }

  @Test
  void refusesAnUnknownUnit() {
    assertThatThrownBy(() -> ByteSizes.parse("5 gallons")).hasMessageContaining("GB or GiB");
  }
}
