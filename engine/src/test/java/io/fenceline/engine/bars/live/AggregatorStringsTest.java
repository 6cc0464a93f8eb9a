package io.fenceline.engine.bars.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import org.junit.jupiter.api.Test;

class AggregatorStringsTest {
  @Test
  void refusesOnlyNewStringsBeyondItsLimit() {
    var strings = new AggregatorStrings(1500);
    String first = "a".repeat(1000);
    strings.internString(first);

    assertThatThrownBy(() -> strings.internString("b".repeat(1000)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
    assertThat(strings.internString(first)).isZero();
    assertThat(strings.listStrings()).containsExactly(first);
  }
}
