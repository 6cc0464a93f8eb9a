package io.fenceline.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.check.Report;
import io.fenceline.testing.faults.inject.FaultTrial;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FaultTrialIT {
  private static final long SEED = 1;
  private static final int CONCURRENT_FAULT_COUNT = 4;

  @Test
  void keepsPromisesUnderFaultsInEveryRole() throws IOException {
    Report report =
        FaultTrial.runTrial(
            TestCluster.builder(),
            null,
            SEED,
            /* evictsResults= */ false,
            CONCURRENT_FAULT_COUNT,
            Duration.ofSeconds(24),
            Path.of("target", "fault-trial"));

    assertThat(report.violations()).as("seed=%d%n%s", SEED, report.formatText()).isEmpty();
    assertThat(report.counts())
        .containsKeys(
            "faults by kind: KILL_ALL",
            "faults by role: worker",
            "windows delivered and recomputed",
            "windows downloaded and recomputed",
            "feed requests");
  }
}
