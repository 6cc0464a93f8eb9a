package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ModelRangeIT {
  private static final String MODEL =
      """
      tree
      num_class=1
      max_feature_idx=0
      objective=regression
      Tree=0
      split_feature=0
      threshold=1.5
      decision_type=2
      left_child=-1
      right_child=-2
      leaf_value=0 7

      end of trees
      """;
  private static final String ROWS =
      """
      symbol,event_time,known_time,price
      A,1969-12-30T12:00Z,1969-12-30T12:00Z,2
      A,1970-01-02T12:00Z,1970-01-02T12:00Z,2
      """;
  private static final String FLOW =
      "input prices\ninput ranker\nbar 1d\noutput x = predict(ranker, [last(prices.price)])";

  @Test
  void refusesToScoreWindowsBefore1970() {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).start()) {
      cluster.runCli("import", "prices", cluster.writeFile("prices.csv", ROWS)).requireOutput();
      var client = cluster.getClient();
      client.addModel(
          new ExtensionApi.AddModelRequest("ranker", Instant.parse("1960-01-01T12:00:00Z"), false),
          cluster.writeFile("model.txt", MODEL));
      client.sealSnapshot(List.of(), Instant.parse("1970-01-03T00:00:00Z"));

      assertThatThrownBy(() -> client.runFlow(RunRequest.builder(FLOW).build()))
          .hasMessageContaining("--from 1970-01-01");

      Run run = client.runFlow(RunRequest.builder(FLOW).setFrom(Instant.EPOCH).build());
      assertThat(cluster.runCli("results", "get", run.runId()).requireOutput()).contains("A,7");
    }
  }
}
