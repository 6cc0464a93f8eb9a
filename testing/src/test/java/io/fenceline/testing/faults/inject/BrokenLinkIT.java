package io.fenceline.testing.faults.inject;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.GroupId;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokenLinkIT {
  private static final String FLOW =
      "flow last_price\ninput prices\nbar 200ms\noutput price = latest(prices.price, 1h)\n";

  @Test
  void feedAndStreamContinueWhileOnlyCoordinatorsReachLeaders(@TempDir Path logDirectory)
      throws IOException {
    try (var faults =
        new FaultCluster(
            TestCluster.builder().workers(1).gateways(1).gateShards(1), logDirectory)) {
      faults.startNodes();
      TestCluster cluster = faults.getCluster();
      sendPrice(cluster, 1.5);
      String runId =
          cluster.runCli("live", "start", cluster.writeFile("price.flow", FLOW)).requireOutput();
      awaitPrice(cluster, runId, 1.5);
      Set<String> leaders =
          Stream.of(GroupId.CATALOG, GroupId.ofGateShard(0))
              .map(groupId -> cluster.awaitLeader(groupId).toString())
              .collect(Collectors.toSet());

      boolean hasBlockedTraffic =
          faults
              .getNetwork()
              .blockLinks(
                  link -> {
                    List<String> ends = List.of(link.sender(), link.receiver());
                    return ends.stream().anyMatch(leaders::contains)
                        && !ends.stream().allMatch(name -> name.startsWith("coordinator"));
                  },
                  () -> {
                    sendPrice(cluster, 2.5);
                    awaitPrice(cluster, runId, 2.5);
                  });

      assertThat(hasBlockedTraffic).isTrue();
    }
  }

  private static void sendPrice(TestCluster cluster, double price) {
    String rows = "symbol,event_time,record_id,price\nA,%s,0,%s\n".formatted(Instant.now(), price);
    cluster.runCli("feed", "send", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
  }

  private static void awaitPrice(TestCluster cluster, String runId, double price) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(cluster.runCli("results", "get", runId).stdout()).contains(",A," + price));
  }
}
