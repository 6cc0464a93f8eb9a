package io.fenceline.benchmarks.results;

import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.market.MarketOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what publishing and reading a batch result costs. The flows are trivial and their bars
 * are cached, so that little else takes time.
 */
@Command(name = "ResultPathBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ResultPathBenchmark implements Runnable {
  private static final int KEY_COUNT = 8_000;
  private static final int NARROW_KEY_COUNT = 1_100;
  private static final int WINDOW_COUNT = 1_260;
  private static final Schema SCHEMA = Schema.of(new Schema.Column("x", ColumnType.FLOAT64));

  /** The outputs of a flow, in which {@code p} makes each run's flow a new one. */
  private enum Shape {
    /** About 1,000 keys, of which 2% change in each window. */
    NARROW("narrow", "output a = x * p"),
    WIDE("wide", "output a = x * p\noutput b = x / p\noutput c = x + p\noutput d = x - p"),
    RANKED(
        "narrow",
        "output rank = cs_rank(x * p)\noutput flag = x > 0.5\noutput rare = if(x > 0.9, x, null)");

    private final String dataset;
    private final String outputs;

    Shape(String dataset, String outputs) {
      this.dataset = dataset;
      this.outputs = outputs;
    }
  }

  @Option(names = "--config", required = true, description = "A running cluster on this machine.")
  private Path configFile;

  @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
  private Shape shape = Shape.NARROW;

  @Option(names = "--runs", description = "The runs of a round.")
  private int runCount = 20;

  @Option(names = "--reads", description = "The reads of each kind in a round.")
  private int readCount = 20;

  @Option(names = "--rounds", description = "The first rounds are warm-up.")
  private int roundCount = 3;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ResultPathBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public void run() {
    var client = new FencelineClient(ClientConfig.read(configFile));
    importHistory(client);
    for (int round = 0; round < roundCount; round++) {
      List<String> runIds = new ArrayList<>();
      measureCalls(client, "run", runCount, _ -> runIds.add(runFlow(client)));
      IntFunction<String> getRunId = index -> runIds.get(index % runCount);
      Instant middle = Times.toInstant(WINDOW_COUNT / 2 * Times.DAY);
      List<String> key = List.of(MarketOptions.getSymbol(NARROW_KEY_COUNT / 2));
      measureCalls(
          client,
          "Arrow",
          readCount,
          index -> downloadRows(client, getRunId.apply(index), null, null, List.of()));
      measureCalls(
          client, "Java windows", readCount, index -> readWindows(client, getRunId.apply(index)));
      measureCalls(
          client,
          "one key",
          readCount,
          index -> downloadRows(client, getRunId.apply(index), null, null, key));
      measureCalls(
          client,
          "one window",
          readCount,
          index ->
              downloadRows(client, getRunId.apply(index), middle.minusNanos(1), middle, List.of()));
      measureCalls(client, "hashes", readCount, index -> client.readHashes(getRunId.apply(index)));
    }
  }

  private void importHistory(FencelineClient client) {
    if (client.listDatasets().stream().anyMatch(dataset -> dataset.name().equals(shape.dataset))) {
      return;
    }
    HistoryImporter.importBatches(
        client,
        shape.dataset,
        SCHEMA,
        consumer -> {
          var random = new SplittableRandom(1);
          boolean[] isAbsent = new boolean[shape == Shape.WIDE ? KEY_COUNT : NARROW_KEY_COUNT];
          for (int day = 0; day <= WINDOW_COUNT; day++) {
            consumer.accept(generateDay(day * Times.DAY + Times.HOUR, isAbsent, random));
          }
        });
    client.sealSnapshot(List.of(), null);
  }

  private RecordBatch generateDay(long time, boolean[] isAbsent, SplittableRandom random) {
    var builder = new RecordBatchBuilder(SCHEMA);
    double exitProbability = shape == Shape.WIDE ? 0.0002 : 0.01;
    for (int index = 0; index < isAbsent.length; index++) {
      isAbsent[index] ^= random.nextDouble() < (isAbsent[index] ? 0.1 : exitProbability);
      if (!isAbsent[index]) {
        builder
            .addRow(MarketOptions.getSymbol(index), time, 0, time, false)
            .setDouble(0, random.nextDouble());
      }
    }
    return builder.build();
  }

  private String runFlow(FencelineClient client) {
    String flow =
        "flow shaped\ninput %s as bars\nbar 1d\nparam p = 1\nlet x = last(bars.x)\n%s\n"
            .formatted(shape.dataset, shape.outputs);
    RunRequest request =
        RunRequest.builder(flow)
            .setParam("p", ThreadLocalRandom.current().nextDouble(1, 2))
            .build();
    return client.runFlow(request).checkNotFailed().runId();
  }

  private static void downloadRows(
      FencelineClient client,
      String runId,
      @Nullable Instant from,
      @Nullable Instant to,
      List<String> keys) {
    var request =
        ResultApi.DownloadRequest.of(runId, TableFormat.ARROW)
            .withFrom(from)
            .withTo(to)
            .withKeys(keys);
    try (InputStream rows =
        client.getConnection().openStream(ResultApi.DOWNLOAD_RESULTS, request)) {
      rows.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readWindows(FencelineClient client, String runId) {
    try (Subscription windows = client.readWindows(runId, null, null)) {
      windows.forEachRemaining(_ -> {});
    }
  }

  private static void measureCalls(
      FencelineClient client, String name, int callCount, IntConsumer call) {
    var cpuTimes = new RoleCpuTimes(client);
    double[] millis = new double[callCount];
    for (int index = 0; index < callCount; index++) {
      long startNanos = System.nanoTime();
      call.accept(index);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-12s p50 %.1f ms, max %.1f ms; CPU ms each: %s%n",
        name,
        LatencyLog.getPercentile(millis, 50),
        millis[callCount - 1],
        cpuTimes.formatMillis(callCount));
  }
}
