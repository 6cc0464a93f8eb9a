package io.fenceline.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.tier.OwnerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerMarkerTest {
  @ParameterizedTest
  @CsvSource({"5, false", "10, true", "30, true", "35, false", "40, true", "45, false"})
  void belongsOnlyToTheStateThatIssuedItsToken(long token, boolean expected) {
    assertThat(new OwnerMarker(token, 0, 0).belongsTo(new OwnerState("a", 10, 30, 40, 0, null)))
        .isEqualTo(expected);
  }

  @Test
  void forcedRecoveryMayLoseOnlyTokensThatAVoterLacked() {
    var recovered = new OwnerState("a", 10, 30, 40, 1, null);

    assertThat(new OwnerMarker(60, 40, 0).belongsTo(recovered)).isTrue();
    assertThat(new OwnerMarker(60, 50, 0).belongsTo(recovered)).isFalse();
    assertThat(new OwnerMarker(60, 40, 1).belongsTo(recovered)).isFalse();
  }

  @Test
  void detectsCorruptText() {
    var marker = new OwnerMarker(60, 40, 1);

    assertThat(OwnerMarker.parseText(marker.formatText())).contains(marker);
    assertThat(OwnerMarker.parseText(marker.formatText().replaceFirst("6", "4"))).isEmpty();
  }
}
