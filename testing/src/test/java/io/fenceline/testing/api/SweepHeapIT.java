package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sweep within the limits, whose plans would not fit a small gateway all at once. */
@Timeout(900)
class SweepHeapIT {
  /** A test cluster's gateway would plan in one thread, without the optimizing compiler. */
  private static final List<String> GATEWAY_OPTIONS =
      List.of("-Xmx256m", "-XX:TieredStopAtLevel=4", "-XX:ActiveProcessorCount=8");

  @AutoClose
  private final TestCluster cluster =
      ApiCluster.createSmallCluster()
          .withoutFaults()
          .extraOptions(node ->
              node.role() == NodeRole.GATEWAY
                  ? new ExtraOptions(GATEWAY_OPTIONS, List.of())
                  : ExtraOptions.NONE)
          .start();

  @Test
  void plansASweepOfLargeFlows() {
    String rows = "symbol,event_time,known_time,price\nK0,2024-01-01T00:00Z,2024-01-01T00:00Z,0\n";
    cluster.runCli("import", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
    cluster.runCli("snapshot", "seal", "prices").requireOutput();
    String text =
        "input prices\nbar 1d\nparam k = 1\nlet close = last(prices.price)\nfor n in %s\noutput z_{n} = (close * n - k) / (k * n + close) * sign(close - n - k)\nend"
            .formatted(IntStream.range(2, 500).boxed().toList());
    List<Double> values = IntStream.range(0, 400).asDoubleStream().boxed().toList();

    var request =
        new RunApi.SweepRequest(
            RunRequest.builder(text).setPreview(true).build(), Map.of("k", values));

    // Unlike the Java client's, this request has no read timeout that a busy machine could exceed.
    var response =
        ApiCluster.sendRequest(
            cluster,
            ApiCluster.readConfig(cluster).token(),
            "POST",
            "/v1/sweeps",
            Codec.toJson(request));

    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    List<Run> runs = Codec.fromJson(response.body(), RunApi.RunList.class).runs();
    assertThat(runs.stream().map(run -> run.params().get("k"))).containsExactlyElementsOf(values);
  }
}
