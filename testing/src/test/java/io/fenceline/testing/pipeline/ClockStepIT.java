package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.NodeConditions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The wall clock of a worker or gateway decides nothing. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClockStepIT {
  private static final String FLOW =
      "flow volume\ninput ticks\nbar 1s\ndelay 0s\n%s\noutput size = latest(ticks.size, 1d)\n";

  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startFeed() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(1)
            .workers(1)
            .gateways(1)
            .withFaultAgent(NodeConditions.ofClockOffset(0))
            .start();
    var file =
        cluster.writeFile("ticks.csv", "symbol,event_time,size\nA,%s,1\n".formatted(Instant.now()));
    cluster.runCli("feed", "send", "ticks", file, "--repeats", "records").requireOutput();
  }

  @Test
  void streamStartsAtTheClustersTime() {
    shiftClock("gateway-1", Times.DAY);

    assertThat(awaitWindow(FLOW.formatted("")).publishedThrough()).isBefore(Instant.now());
  }

  @Test
  void fastWorkerDoesNotFixFutureSessions() {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    String sessions =
        IntStream.range(-2, 40)
            .mapToObj(day ->
                "%sT00:00:00Z,%sT00:00:00Z\n"
                    .formatted(today.plusDays(day), today.plusDays(day + 1)))
            .collect(Collectors.joining("", "open,close\n", ""));
    cluster
        .runCli("calendar", "add", "DAYS", cluster.writeFile("days.csv", sessions))
        .requireOutput();
    shiftClock("worker-1", 30 * Times.DAY);
    awaitWindow(FLOW.formatted("calendar DAYS"));

    assertThat(cluster.runCli("calendar", "close", "DAYS", today.plusDays(7)).exitCode()).isZero();
  }

  @Test
  void slowWorkerFollowsTheClustersTimeInChain() {
    awaitWindow(FLOW.formatted(""));
    shiftClock("worker-1", -Times.DAY);

    Run reader =
        awaitWindow(
            "input \"volume@1\" as volume\nbar 1s\ndelay 500ms\noutput size = latest(volume.size, 1m)\n");

    // The first windows can lie behind an upstream that is catching up, and need no clock.
    Instant expectedEnd = Instant.now().plusSeconds(10);
    waitUntil(
        () -> cluster.getClient().getRun(reader.runId()).publishedThrough().isAfter(expectedEnd));
  }

  private void shiftClock(String nodeName, long offsetNanos) {
    cluster
        .getAgentControl()
        .setConditions(new NodeId(nodeName), NodeConditions.ofClockOffset(offsetNanos));
    cluster.restartNode(cluster.getNode(nodeName));
  }

  private Run awaitWindow(String flow) {
    String runId =
        cluster
            .runCli("live", "start", cluster.writeFile("stream.flow", flow))
            .requireOutput()
            .strip();
    waitUntil(() -> cluster.getClient().getRun(runId).checkNotFailed().publishedWindowCount() > 1);
    return cluster.getClient().getRun(runId);
  }
}
