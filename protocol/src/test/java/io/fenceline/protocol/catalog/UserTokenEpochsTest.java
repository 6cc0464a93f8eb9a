package io.fenceline.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UserTokenEpochsTest {
  @Test
  void keepsOnlyTheTokensThatTheLastEpochVoided() {
    UserTokenEpochs epochs = UserTokenEpochs.INITIAL.startEpoch().startEpoch();

    assertThat(epochs.minValid()).isEqualTo(2);
    assertThat(epochs.keepTokens().keepTokens().minValid()).isEqualTo(1);
  }
}
