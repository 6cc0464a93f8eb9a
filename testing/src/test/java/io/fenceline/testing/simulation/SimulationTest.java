package io.fenceline.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.simulation.seeds", 2_000);

  @Test
  void everyInvariantHoldsForEverySeed() {
    SeedSweep sweep = SeedSweep.runSeeds(0, SEED_COUNT);

    assertNoViolation(sweep);
    List<String> situations =
        List.of(
            "commit_rejected",
            "stage_rejected",
            "expired",
            "revoked",
            "superseded",
            "recovered",
            "deadlines_reached",
            "verified_windows",
            "roll_ups",
            "shared_slices",
            "rejected_slices",
            "input_batches");
    assertThat(situations)
        .as("situations that the seeds must reach")
        .allMatch(name -> sweep.counts().getOrDefault(name, 0L) > 0);
  }

  @Test
  void everyInvariantHoldsWithEvictions() {
    SeedSweep sweep = SeedSweep.runSeeds(-SEED_COUNT / 4, SEED_COUNT / 4);

    assertNoViolation(sweep);
    assertThat(sweep.counts()).containsKeys("evictions", "restorations");
  }

  private static void assertNoViolation(SeedSweep sweep) {
    assertThat(
            sweep.failures().stream()
                .limit(10)
                .map(report -> "seed " + report.seed() + ": " + report.violations()))
        .isEmpty();
  }

  @Test
  void seedDeterminesExecution() {
    for (long seed = 0; seed < 20; seed++) {
      Simulation.Report firstReport = Simulation.runSeed(seed);

      assertThat(Simulation.runSeed(seed)).isEqualTo(firstReport);
    }
  }
}
