package io.fenceline.benchmarks.age;

import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.testing.cluster.FeedSeeder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares a dataset that has the segments of a long feed with a new one. A small feed appends to
 * both, and the operations alternate between them.
 */
@Command(name = "FeedAgeBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FeedAgeBenchmark implements Callable<Integer> {
  /** The desk's quotes leave three segments in this time. */
  private static final long COMPACTION_INTERVAL = 11 * Times.SECOND;

  private static final List<String> DATASETS = List.of("young", "aged");

  @Mixin private DeskCluster cluster = new DeskCluster();

  @Option(names = "--segments", description = "The aged dataset's. 0 reuses those of --dir.")
  private int segmentCount = 1_850_000;

  @Option(names = "--young-segments", description = "The new dataset's.")
  private int youngSegmentCount = 300;

  @Option(names = "--repeats", description = "Of each operation on each dataset.")
  private int repeatCount = 30;

  private long serialNumber = System.currentTimeMillis();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FeedAgeBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var client = new FencelineClient(cluster.connect());
    if (segmentCount > 0) {
      NodeContext context =
          OperatorContext.open(cluster.findLocalNodes().orElseThrow().getDirectory());
      seedSegments(context, "young", youngSegmentCount);
      seedSegments(context, "aged", segmentCount);
    }
    DATASETS.forEach(dataset -> startFeed(client, dataset));
    Futures.sleep(Duration.ofSeconds(10));
    measureOperation(
        "Seal, and run over the last 2 minutes", repeatCount, dataset -> runBatch(client, dataset));
    measureOperation(
        "New stream's first window", repeatCount / 3, dataset -> awaitFirstWindow(client, dataset));
    return 0;
  }

  static void seedSegments(NodeContext context, String dataset, int count) {
    long startNanos = System.nanoTime();
    new FeedSeeder(
            TimeSource.SYSTEM.getWallNanos(),
            count / FeedSeeder.SEGMENTS_PER_COMPACTION,
            COMPACTION_INTERVAL,
            6 * Times.HOUR)
        .importSegments(context, dataset);
    System.out.printf(
        "Seeded %d segments in %.0f s%n", count, (System.nanoTime() - startNanos) / 1e9);
  }

  private void runBatch(FencelineClient client, String dataset) {
    ContentHash snapshotId = client.sealSnapshot(List.of(dataset), null).snapshotId();
    Run run =
        client.runFlow(
            createRequest(dataset)
                .setSnapshotId(snapshotId)
                .setFrom(Instant.now().minusSeconds(120))
                .build());
    try (Subscription windows = client.readWindows(run.runId(), null, null)) {
      windows.forEachRemaining(_ -> {});
    }
  }

  /** The first window is already due, so that the time includes no wait for a bar's end. */
  private void awaitFirstWindow(FencelineClient client, String dataset) {
    String runId =
        client
            .submitRun(
                createRequest(dataset)
                    .setMode(Run.Mode.LIVE)
                    .setFrom(Instant.now().minusSeconds(1))
                    .build())
            .runId();
    try (Subscription windows = client.subscribeResults(runId, null)) {
      windows.next();
    } finally {
      client.stopStream(runId);
    }
  }

  /** Each flow has an aggregate of its own, so none reuses a block or a series. */
  private RunRequest.Builder createRequest(String dataset) {
    return RunRequest.builder(
        "flow probe\ninput %1$s\nbar 1s\ndelay 0s\noutput bid = ts_mean(last(%1$s.bid + %2$d), 10)\n"
            .formatted(dataset, serialNumber++));
  }

  private static void measureOperation(String label, int count, Consumer<String> operation) {
    Map<String, List<Double>> millis = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      for (String dataset : index % 2 == 0 ? DATASETS : DATASETS.reversed()) {
        long startNanos = System.nanoTime();
        operation.accept(dataset);
        millis
            .computeIfAbsent(dataset, _ -> new ArrayList<>())
            .add((System.nanoTime() - startNanos) / 1e6);
      }
    }
    millis.forEach((dataset, times) -> {
      List<Double> sorted = times.stream().sorted().toList();
      System.out.printf(
          "%s, %s: first %.0f ms, median %.0f ms, worst %.0f ms%n",
          label, dataset, times.getFirst(), sorted.get(count / 2), sorted.getLast());
    });
  }

  /** Sends a batch each 20 ms, which gives the compactor a merge at each of its passes. */
  private static void startFeed(FencelineClient client, String dataset) {
    FeedProducer producer = client.openProducer(dataset, "probe-" + System.currentTimeMillis());
    var nextId = new AtomicLong(System.currentTimeMillis() * 100);
    PeriodicTask.startOnPlatformThread(
        "feed",
        Duration.ofMillis(20),
        () -> {
          long time = TimeSource.SYSTEM.getWallNanos();
          var rows = new RecordBatchBuilder(FeedSeeder.SCHEMA);
          for (int key = 0; key < FeedSeeder.KEY_COUNT; key++) {
            rows.addRow("K" + key, time, nextId.incrementAndGet(), 0, false).setDouble(0, 10.5);
          }
          producer.appendBatch(rows.build()).join();
        });
  }
}
