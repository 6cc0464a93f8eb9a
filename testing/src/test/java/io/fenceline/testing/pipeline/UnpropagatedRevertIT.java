package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnpropagatedRevertIT {
  /** After an upgrade or a restore, the catalog can have a revert that no shard has. */
  @Test
  void startingWorkerPublishesNoRowsOfARevertThatOnlyTheCatalogHas() {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      new Pipelines(cluster).importDays("prices", 1, 3);
      cluster.getNode("worker-1").kill();
      String flow = "input prices\nbar 1d\noutput x = last(prices.price)";
      var runId =
          new RunId(cluster.getClient().submitRun(RunRequest.builder(flow).build()).runId());
      cluster.getNode("gateway-1").kill();
      var catalog = new CatalogClient(cluster.getContext());
      catalog.call(
          new CatalogCommand.RevertDataset(
              catalog.acquireImportLease(), "prices", null, 0, List.of(), "revert"));

      cluster.startNode(cluster.getNode("worker-1"));

      var gate = new GateClient(cluster.getContext());
      Pipelines.waitUntil(() -> gate.getRun(runId).state() != RunState.RUNNING);
      assertThat(gate.getRun(runId).state()).isEqualTo(RunState.FAILED);
      assertThat(gate.getRun(runId).failure().errorCode()).isEqualTo(ErrorCode.BEYOND_FRONTIER);
    }
  }
}
