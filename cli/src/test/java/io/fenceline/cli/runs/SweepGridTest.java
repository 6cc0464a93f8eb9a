package io.fenceline.cli.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepGridTest {
  @Test
  void expandsListsAndDecimalRangesExactly() {
    assertThat(SweepGrid.parseValues("n", "5,1:3,0.1:0.3:0.1"))
        .containsExactly(5.0, 1.0, 2.0, 3.0, 0.1, 0.2, 0.3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "x", "NaN", "3:1", "1:2:0", "1:2:3:4", "1:1e300"})
  void refusesInvalidAndHugeRanges(String text) {
    assertThatThrownBy(() -> SweepGrid.parseValues("n", text))
        .hasMessageStartingWith("Invalid --sweep n=");
  }
}
