package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferPolicyTest {
  @ParameterizedTest
  @CsvSource({"5, 0.1, true", "500, 1, false", "500, 5, true"})
  void allowsTransferOnlyWhenQuietOrShortOfCores(
      long entriesPerSecond, double usedCoreCount, boolean expected) {
    var policy = new TransferPolicy(8, 0);

    for (int second = 1; second <= 10; second++) {
      policy.recordSample(
          second * Times.SECOND,
          1_000_000 + second * entriesPerSecond,
          (long) (second * usedCoreCount * Times.SECOND));
    }

    assertThat(policy.allowsTransfer()).isEqualTo(expected);
  }
}
