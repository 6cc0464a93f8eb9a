package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ModelRangeIT {
  static final String MODEL =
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
  private static final String SCORE =
      "input prices\ninput ranker\nbar 1d\nlet score = predict(ranker, [last(prices.price)])\n";

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void importPricesAndModel() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).start();
    cluster.runCli("import", "prices", cluster.writeFile("prices.csv", ROWS)).requireOutput();
    String recentRows = ROWS.replace("1969-12-30", "1970-01-01");
    cluster.runCli("import", "recent", cluster.writeFile("recent.csv", recentRows)).requireOutput();
    var client = cluster.getClient();
    client.addModel(
        ExtensionApi.AddModelRequest.of("ranker")
            .withKnownInstant(Instant.parse("1960-01-01T12:00:00Z")),
        cluster.writeFile("model.txt", MODEL));
    client.sealSnapshot(List.of(), Instant.parse("1970-01-07T00:00:00Z"));
  }

  @Test
  void refusesToScoreWindowsBefore1970() {
    String flow = SCORE + "output x = score";

    assertThatThrownBy(() -> cluster.getClient().runFlow(RunRequest.builder(flow).build()))
        .hasMessageContaining("--from 1970-01-01");
    assertThat(runFlow(flow, 1)).contains("A,7");
  }

  @Test
  void refusesALookbackOverScoresBefore1970() {
    String flow = SCORE + "output x = ts_sum(score, 4, min_count = 1)";

    assertThatThrownBy(() -> runFlow(flow, 2)).hasMessageContaining("--from 1970-01-03");
    assertThat(runFlow(flow, 3)).contains("A,7");
  }

  @Test
  void acceptsALookbackThatFindsNoRecordBefore1970() {
    String flow = SCORE.replace("prices", "recent") + "output x = ts_sum(score, 9, min_count = 1)";

    assertThat(runFlow(flow, 1)).contains("A,14");
  }

  @Test
  void refusesAStateOverScoresBefore1970() {
    String flow =
        SCORE
            + "start 1969-12-29\nstate total = coalesce(prior(total), 0) + coalesce(%s, 0)\noutput x = total + %s";

    assertThatThrownBy(() -> runFlow(flow.formatted("score", "0"), 2))
        .hasMessageContaining("'start' to 1970-01-01");
    assertThat(runFlow(flow.formatted("last(prices.price)", "score"), 2)).contains("A,11");
  }

  @Test
  void refusesToReadAnInputFlowsScoresBefore1970() {
    runFlow("flow scores\n" + SCORE + "output x = 2 * score", 1);
    String flow =
        "input \"scores@1\" as up\nbar 1d\noutput x = ts_sum(last(up.x), 4, min_count = 1)";

    assertThatThrownBy(() -> runFlow(flow, 2)).hasMessageContaining("'scores' reads before 1970");
    assertThat(runFlow(flow, 3)).contains("A,14");
  }

  /** Release 0.3.0 stored every file as {@link #MODEL} is stored, without feature names. */
  @Test
  void recognizesARepeatOfAVersionThatWasStoredWithoutFeatureNames() {
    var client = cluster.getClient();
    var request =
        ExtensionApi.AddModelRequest.of("ranker")
            .withKnownInstant(Instant.parse("1960-01-01T12:00:00Z"));
    String namedModel = MODEL.replace("objective=", "feature_names=Column_0\nobjective=");
    var changedFile = cluster.writeFile("changed.txt", namedModel.replace("0 7", "0 8"));

    client.addModel(request, cluster.writeFile("named.txt", namedModel));

    assertThat(cluster.runCli("dataset", "export", "ranker").requireOutput().lines()).hasSize(2);
    assertThatThrownBy(() -> client.addModel(request, changedFile))
        .hasMessageContaining("at or before the frontier");
  }

  /**
   * Returns the rows of the windows that end after the start of {@code fromDay} in January 1970.
   */
  private static String runFlow(String flow, int fromDay) {
    RunRequest request =
        RunRequest.builder(flow)
            .setFrom(Instant.parse("1970-01-0%dT00:00:00Z".formatted(fromDay)))
            .setTo(Instant.parse("1970-01-06T00:00:00Z"))
            .build();
    Run run = cluster.getClient().runFlow(request);
    return cluster.runCli("results", "get", run.runId()).requireOutput();
  }
}
