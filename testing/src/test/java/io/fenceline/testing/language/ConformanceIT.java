package io.fenceline.testing.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.reference.conformance.Conformance;
import io.fenceline.testing.cluster.TestCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ConformanceIT {
  private static TestCluster cluster;

  @BeforeAll
  static void importData() {
    cluster = TestCluster.builder().withoutFaults().workers(2).start();
    for (String dataset : Conformance.DATASETS) {
      cluster.runCli("import", dataset, Conformance.getDataFile(dataset)).requireOutput();
    }
    cluster
        .runCli("calendar", "add", "TEST", Conformance.getDataFile("TEST.calendar"))
        .requireOutput();
    cluster.runCli("snapshot", "seal", "--frontier", Conformance.FRONTIER).requireOutput();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @FieldSource("io.fenceline.reference.conformance.Conformance#CASES")
  void matchesCaseInBatchAndReplay(String caseName) {
    var runs = new ClusterRuns(cluster);
    Set<String> hashes = new HashSet<>();
    for (String mode : List.of("batch", "replay")) {
      String runId =
          runs.runFlow(
              Conformance.getFlowFile(caseName),
              "--mode",
              mode,
              "--from",
              Conformance.FROM,
              "--to",
              Conformance.TO);

      Conformance.assertMatchesCase(caseName, runs.readResults(runId));
      hashes.add(runs.readHashes(runId));
    }
    assertThat(hashes).hasSize(1);
  }
}
