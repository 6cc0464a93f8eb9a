package io.fenceline.benchmarks.results;

import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.market.MarketOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what publishing and delivering live windows costs. The feed is light and the flows are
 * trivial, so that little else takes time.
 */
@Command(name = "StreamPathBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StreamPathBenchmark implements Runnable {
  private static final int KEY_COUNT = 8_000;
  private static final int FEED_KEY_COUNT = 200;
  private static final Schema SCHEMA = Schema.of(new Schema.Column("price", ColumnType.FLOAT64));

  @Option(names = "--config", required = true, description = "A running cluster on this machine.")
  private Path configFile;

  @Option(names = "--streams", description = "Streams of 100 to 800 keys, each with a subscriber.")
  private int streamCount = 500;

  @Option(names = "--intervals", description = "The measured intervals. The first are warm-up.")
  private int intervalCount = 8;

  @Option(names = "--seconds", description = "The length of an interval.")
  private int intervalSeconds = 20;

  private final String dataset = "ticks_" + System.currentTimeMillis();
  private final SplittableRandom random = new SplittableRandom(1);
  private final LatencyLog lags = new LatencyLog();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StreamPathBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    var client = new FencelineClient(ClientConfig.read(configFile));
    try (FeedProducer producer = client.openProducer(dataset, "benchmark");
        ExecutorService subscribers = Executors.newVirtualThreadPerTaskExecutor()) {
      Futures.await(producer.appendBatch(createBatch(IntStream.range(0, KEY_COUNT))));
      List<String> runIds = Stream.generate(() -> startStream(client)).limit(streamCount).toList();
      List<Future<?>> subscriptions = new ArrayList<>();
      runIds.forEach(
          runId -> subscriptions.add(subscribers.submit(() -> receiveWindows(client, runId))));
      for (int interval = 0; interval < intervalCount; interval++) {
        measureInterval(client, producer);
      }
      runIds.forEach(runId -> client.stopStream(runId).checkNotFailed());
      subscriptions.forEach(Futures::await);
    }
  }

  private String startStream(FencelineClient client) {
    List<String> keys =
        random
            .ints(0, KEY_COUNT)
            .distinct()
            .limit(random.nextInt(100, 801))
            .mapToObj(MarketOptions::getSymbol)
            .toList();
    String flow =
        """
        flow watchlist
        input %s as ticks keys %s
        bar 1s
        delay 0s
        let price = latest(ticks.price, 10m)
        output level   = price
        output inverse = 1 / price
        output root    = sqrt(price)
        """
            .formatted(dataset, Codec.toJson(keys));
    return client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
  }

  private void measureInterval(FencelineClient client, FeedProducer producer) {
    var cpuTimes = new RoleCpuTimes(client);
    long startTime = TimeSource.SYSTEM.getWallNanos();
    long endTime = startTime + intervalSeconds * Times.SECOND;
    while (TimeSource.SYSTEM.getWallNanos() < endTime) {
      producer.appendBatch(createBatch(random.ints(FEED_KEY_COUNT, 0, KEY_COUNT).distinct()));
      Futures.sleep(Duration.ofMillis(200));
    }
    System.out.printf(
        "lag %s; CPU ms a second: %s%n",
        lags.formatSummary(startTime - Times.SECOND, endTime - Times.SECOND),
        cpuTimes.formatMillis(intervalSeconds));
  }

  private RecordBatch createBatch(IntStream keyIndexes) {
    var builder = new RecordBatchBuilder(SCHEMA);
    long time = TimeSource.SYSTEM.getWallNanos();
    keyIndexes.forEach(index ->
        builder
            .addRow(MarketOptions.getSymbol(index), time, 0, 0, false)
            .setDouble(0, random.nextDouble(10, 300)));
    return builder.build();
  }

  private void receiveWindows(FencelineClient client, String runId) {
    try (Subscription subscription = client.subscribeResults(runId, null)) {
      subscription.forEachRemaining(window -> {
        long asOfTime = Times.toNanos(window.asOf());
        lags.addSample(asOfTime, TimeSource.SYSTEM.getWallNanos() - asOfTime);
      });
    }
  }
}
