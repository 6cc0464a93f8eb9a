package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A seeded history of daily seals, closures and moves of an alias over an on-seal chain with a
 * state. A random node is killed during each day's work.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineFaultIT {
  private static final int LAST_DAY = 14;
  private static final String TOTAL =
      """
      flow total
      input days
      calendar MORNINGS
      bar 1d
      start 2024-01-01
      state total = coalesce(prior(total), 0) + sum(days.price)
      output total = total
      """;
  private static final String SCALED =
      """
      flow scaled
      input "total@1" as up
      calendar MORNINGS
      bar 1d
      param n = 1
      output x = n * last(up.total)
      """;

  private static Instant getClose(int day) {
    return Instant.parse("2024-01-%02dT12:00:00Z".formatted(day));
  }

  @Test
  void subscriberOfAnAliasGetsEachSessionOnce() {
    var random = new SplittableRandom(Long.getLong("fenceline.firstSeed", 1));
    try (TestCluster cluster =
        TestCluster.builder().coordinators(3).stores(3).gateways(2).start()) {
      var pipelines = new Pipelines(cluster);
      FencelineClient client = cluster.getClient();
      client.addCalendar(
          "MORNINGS",
          IntStream.rangeClosed(1, LAST_DAY)
              .mapToObj(day -> getClose(day).minusSeconds(12 * 3_600) + "," + getClose(day))
              .collect(joining("\n", "open,close\n", ""))
              .getBytes(UTF_8));
      pipelines.importDays("days", 1, 2);
      pipelines.runFlow(TOTAL);
      List<Run> runs =
          IntStream.of(1, 2)
              .mapToObj(n ->
                  client.runFlow(
                      RunRequest.builder(SCALED).setParam("n", n).setOnSeal(true).build()))
              .toList();
      client.setAlias("scaled@1", "production", getClose(1).minusSeconds(1));
      List<String> expectedRows = new ArrayList<>(List.of("A,1.0"));
      var received =
          CompletableFuture.supplyAsync(() -> receiveWindows(client), Thread::startVirtualThread);

      int version = 1;
      for (int day = 2; day <= LAST_DAY; day++) {
        if (day < LAST_DAY && random.nextInt(4) == 0) {
          client.closeSession(
              new CalendarApi.CloseRequest("MORNINGS", "2024-01-%02d".formatted(day), null));
        } else {
          if (random.nextInt(3) == 0) {
            version = 3 - version;
            client.setAlias("scaled@" + version, "production", getClose(day).minusSeconds(1));
          }
          expectedRows.add("A," + (version * day * (day + 1) / 2.0));
        }
        // The next day's row seals this day's session.
        pipelines.importDays("days", day + 1, day + 1);
        Futures.sleep(Duration.ofMillis(random.nextInt(1_000)));
        cluster.restartNode(cluster.listNodes().get(random.nextInt(cluster.listNodes().size())));
      }

      for (Run run : runs) {
        waitUntil(
            () -> client.getRun(run.runId()).checkNotFailed().windowCount() == expectedRows.size());
        cluster.runCli("results", "verify", run.runId()).requireOutput();
      }
      assertThat(pipelines.readRows("scaled@production")).isEqualTo(expectedRows);
      assertThat(received.join())
          .isEqualTo(List.copyOf(client.readHashes("scaled@production").entrySet()));
    }
  }

  private static List<Map.Entry<Instant, ContentHash>> receiveWindows(FencelineClient client) {
    List<Map.Entry<Instant, ContentHash>> windows = new ArrayList<>();
    try (Subscription subscription =
        client.subscribeResults("scaled@production", getClose(1).minusSeconds(1))) {
      while (windows.isEmpty() || windows.getLast().getKey().isBefore(getClose(LAST_DAY))) {
        var window = subscription.next();
        windows.add(Map.entry(window.windowEnd(), window.contentHash()));
      }
    }
    return windows;
  }
}
