package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * On small heaps, random streams are started, corrected, delayed and restarted together. No worker
 * may exit, and each stream must publish or say what it waits for. {@code -Dfenceline.seed} selects
 * other streams and another order of the events.
 */
@Timeout(900)
class StreamMemoryIT {
  private static final int SEED = Integer.getInteger("fenceline.seed", 1);
  private static final int KEY_COUNT = 1_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private List<String> workerOptions = List.of();

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .coordinators(1)
          .stores(1)
          .workers(2)
          .workerHeapMegabytes(128)
          .extraOptions(node ->
              new ExtraOptions(
                  node.role() == NodeRole.WORKER ? workerOptions : List.of(), List.of()))
          .start();

  private final FencelineClient client = cluster.getClient();
  private final List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
  private final Random random = new Random(SEED);
  private final Instant eventTime = Instant.now().minus(Duration.ofHours(1));
  private final Map<String, String> flowsByRunId = new LinkedHashMap<>();

  @Test
  void streamsEqualBatchAndNoWorkerExits() {
    sendQuotes();
    startLookbackStreams();
    List<Runnable> events =
        new ArrayList<>(
            List.of(
                this::startLookbackStreams,
                this::startWideStreamInThePast,
                this::startStreamsWithOtherBars,
                this::sendQuotes,
                this::pauseWorker,
                this::restartWorkers));
    Collections.shuffle(events, random);

    awaitStreams(/* stopsStreams= */ false);
    for (Runnable event : events) {
      event.run();
      awaitStreams(/* stopsStreams= */ false);
    }

    // A stream that has waited for memory runs once the others have stopped.
    awaitStreams(/* stopsStreams= */ true);
    // On the small heaps, the batch run of the wide flow loads a few windows at a time, for
    // minutes.
    workerOptions = List.of("-Xmx950m");
    restartWorkers();
    StreamChecks.assertStreamsEqualBatch(client, flowsByRunId);
  }

  /** Each further call corrects every key's only quote, and so every cell of each lookback. */
  private void sendQuotes() {
    String rows =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> "K%d,%s,%d.5\n".formatted(key, eventTime, random.nextInt(1_000)))
            .collect(Collectors.joining("", "symbol,event_time,price\n", ""));
    cluster
        .runCli(
            "feed", "send", "quotes", cluster.writeFile("quotes.csv", rows), "--repeats=revisions")
        .requireOutput();
  }

  private void startLookbackStreams() {
    for (int count = random.nextInt(4, 7); count > 0; count--) {
      startStream(2_000, "ts_mean(%s, %d)".formatted(drawAggregate(), random.nextInt(200, 500)), 0);
    }
  }

  private void startWideStreamInThePast() {
    String sum =
        IntStream.range(0, random.nextInt(40, 60))
            .mapToObj(_ -> drawAggregate())
            .collect(Collectors.joining(" + "));
    startStream(2_000, sum, random.nextInt(150, 220));
  }

  private void startStreamsWithOtherBars() {
    for (int count = random.nextInt(8, 16); count > 0; count--) {
      startStream(10 * random.nextInt(100, 400), drawAggregate(), 0);
    }
  }

  private String drawAggregate() {
    return "latest(quotes.price * %d, 3h)".formatted(random.nextInt(2, 1_000_000));
  }

  private void startStream(int barMillis, String expression, int pastBarCount) {
    String flow =
        "input quotes\nbar %dms\ndelay 1s\noutput x = %s\n".formatted(barMillis, expression);
    RunRequest.Builder request = RunRequest.builder(flow).setMode(Run.Mode.LIVE);
    if (pastBarCount > 0) {
      request.setFrom(Instant.now().minusMillis((long) pastBarCount * barMillis));
    }
    flowsByRunId.put(client.submitRun(request.build()).runId(), flow);
  }

  private void pauseWorker() {
    NodeProcess worker = workers.get(random.nextInt(workers.size()));
    worker.pause();
    try {
      awaitStreams(/* stopsStreams= */ false);
    } finally {
      worker.resume();
    }
  }

  private void restartWorkers() {
    workers.forEach(NodeProcess::kill);
    cluster.startAllNodes();
  }

  /** Waits until each stream has published a new window or, unless it is stopped then, waits. */
  private void awaitStreams(boolean stopsStreams) {
    Instant targetTime = Instant.now();
    Set<String> pendingRunIds = new HashSet<>(flowsByRunId.keySet());
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(500))
        .failFast("a worker has exited", () -> !workers.stream().allMatch(NodeProcess::isRunning))
        .untilAsserted(() -> {
          for (String runId : List.copyOf(pendingRunIds)) {
            Run run = client.getRun(runId).checkNotFailed();
            boolean isCurrent =
                run.publishedThrough() != null && run.publishedThrough().isAfter(targetTime);
            if (isCurrent && stopsStreams) {
              client.stopStream(runId);
            }
            if (isCurrent
                || (!stopsStreams && String.valueOf(run.waitReason()).contains("memory"))) {
              pendingRunIds.remove(runId);
            }
          }
          assertThat(pendingRunIds).as("seed=%d", SEED).isEmpty();
        });
  }
}
