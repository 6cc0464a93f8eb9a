package io.fenceline.testing.language;

import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.CsvFiles;
import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import java.util.stream.Stream;

/** Runs flows through the command line, and reads their results. */
record ClusterRuns(TestCluster cluster) {
  /** Runs {@code fenceline run} with {@code arguments}, and returns the run's id. */
  String runFlow(Object... arguments) {
    return cluster
        .runCli(Stream.concat(Stream.of("run", "--json"), Stream.of(arguments)).toArray())
        .requireJson()
        .get("run_id")
        .asString();
  }

  /** Returns the windows that have rows. */
  List<WindowRows> readResults(String runId) {
    return CsvFiles.parseResults(cluster.runCli("results", "get", runId).requireOutput());
  }

  String readHashes(String runId) {
    return cluster.runCli("results", "hashes", runId).requireOutput();
  }
}
