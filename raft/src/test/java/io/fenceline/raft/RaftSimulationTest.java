package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.raft.seeds", 300);

  @Test
  void everyInvariantHoldsForEverySeed() {
    List<RaftSimulation.Report> reports =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(RaftSimulation::runSeed).toList();

    assertThat(
            reports.stream()
                .filter(report -> !report.violation().isEmpty())
                .limit(10)
                .map(report -> "seed " + report.seed() + ": " + report.violation()))
        .isEmpty();
    assertThat(
            reports.stream()
                .flatMap(report -> report.situationCounts().keySet().stream())
                .distinct())
        .as("situations that the seeds must reach")
        .contains("commit", "copied_snapshot", "election", "log_page", "read", "replaced_entry");
  }

  @ParameterizedTest
  @ValueSource(longs = {938, 963, 1405})
  void quorumErasedBeforeTheFirstCommitStaysClosed(long seed) {
    RaftSimulation.Report report = RaftSimulation.runSeed(seed);

    assertThat(report.violation()).isEmpty();
    assertThat(report.situationCounts()).containsKey("election").doesNotContainKey("commit");
  }

  @Test
  void seedDeterminesExecution() {
    for (long seed = 0; seed < 10; seed++) {
      RaftSimulation.Report firstReport = RaftSimulation.runSeed(seed);

      assertThat(RaftSimulation.runSeed(seed)).isEqualTo(firstReport);
    }
  }
}
