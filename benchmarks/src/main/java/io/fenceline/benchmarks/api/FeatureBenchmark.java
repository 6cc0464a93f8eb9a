package io.fenceline.benchmarks.api;

import io.fenceline.benchmarks.operators.RandomNetwork;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Futures;
import io.fenceline.testing.cluster.TestCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times a researcher's flows and narrow reads through the Java client, curl, the command line and
 * Python, on daily returns with heavy tails, uneven industries and missing rows.
 */
public final class FeatureBenchmark {
  private static final Path ROOT = Path.of(System.getProperty("fenceline.root", "."));
  private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);
  private static final int OUTPUT_COUNT = 20;
  private static final String HEADER =
      """
      input returns
      bar 1d
      param n = 1
      let ret = first_release(last(returns.ret)) * (1 + n / 1000)
      """;
  private static final Map<String, String> FLOWS =
      new TreeMap<>(
          Map.of(
              "lookup",
              "output spread = ts_mean(ret - at_key(ret, latest(returns.peer, 10d)), 20, min_count = 5)",
              "optimizer",
              """
              start 2020-01-01
              let volatility = sqrt(ts_mean(ret * ret, 20, min_count = 1) + 0.00001)
              state weight = cs_optimize(
                  -0.05 * ret, [cs_zscore(volatility), cs_zscore(ts_sum(ret, 20, min_count = 1))], [0.0001, 0, 0.0001],
                  volatility * volatility, risk_aversion = 50, lower = -0.02, upper = 0.02,
                  neutral_groups = key_part(1), previous = prior(weight), cost = 0.0005)
              output position = weight\
              """,
              "network",
              "input network\noutput score = predict(network, [%s])"
                  .formatted(
                      repeatText(
                          "ts_mean(ret, %1$d, min_count = 1) * 50",
                          RandomNetwork.FEATURE_COUNT, ", ")),
              "python",
              "plugin pca\noutput residual = pca_residual(ret, 20, k = 3)"));

  private final TestCluster cluster;
  private final FencelineClient client;
  private final InterfaceTimer timer;
  private final int repeatCount;
  private int runCount;

  private FeatureBenchmark(TestCluster cluster, int repeatCount) {
    this.cluster = cluster;
    this.repeatCount = repeatCount;
    client = cluster.getClient();
    timer = new InterfaceTimer(cluster, repeatCount);
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      System.err.println("Usage: FeatureBenchmark KEY_COUNT DAY_COUNT REPEAT_COUNT");
      System.err.println("FENCELINE_PYTHON_ENVIRONMENT must be set.");
      System.exit(2);
    }
    int[] counts = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    try (TestCluster cluster = TestCluster.builder().forBenchmark().start()) {
      var benchmark = new FeatureBenchmark(cluster, counts[2]);
      benchmark.importInputs(counts[0], counts[1]);
      benchmark.measureFeatures(counts[1]);
    }
  }

  private void importInputs(int keyCount, int dayCount) throws IOException {
    var random = new SplittableRandom(keyCount);
    List<String> keys =
        IntStream.range(0, keyCount)
            .mapToObj(key -> "I%d:%d".formatted((int) (60 * Math.pow(random.nextDouble(), 3)), key))
            .toList();
    Path file = cluster.writeFile("returns.csv", "");
    try (BufferedWriter output = Files.newBufferedWriter(file)) {
      output.write("symbol,event_time,ret,peer\n");
      for (int day = 0; day < dayCount; day++) {
        for (String key : keys) {
          double ret = 0.01 * random.nextGaussian() * Math.exp(0.7 * random.nextGaussian());
          String peer = keys.get((int) (keyCount * Math.pow(random.nextDouble(), 2)));
          if (random.nextInt(200) > 0) {
            output.write(
                key + "," + FIRST_DAY.plusDays(day) + "T21:00Z," + ret + "," + peer + "\n");
          }
        }
      }
    }
    Path network =
        Files.write(file.resolveSibling("network.onnx"), RandomNetwork.encodeFile("Tanh"));
    cluster.runCli("import", "returns", file, "--known-delay=0s").requireOutput();
    cluster.runCli("model", "add", "network", network, "--known-time=2019-01-01").requireOutput();
    cluster
        .runCli("plugin", "add", "pca", ROOT.resolve("examples/operators/pca.py"))
        .requireOutput();
    cluster
        .runCli("snapshot", "seal", "--frontier=" + FIRST_DAY.plusDays(dayCount))
        .requireOutput();
  }

  private void measureFeatures(int dayCount) throws IOException {
    String wideFlow =
        HEADER
            + repeatText(
                "output o%1$d = ts_mean(ret, %1$d + 1, min_count = 1)", OUTPUT_COUNT, "\n");
    String retainedFlow = HEADER + "output signal = cs_rank(ts_mean(ret, 20, min_count = 1))";
    var java = new JavaInterface(client);
    String wideId = client.runFlow(RunRequest.builder(wideFlow).build()).runId();
    // They are evicted while the other operations are timed. The last ones are Python's.
    Queue<String> evictedIds = new ArrayDeque<>();
    for (int index = 0; index < 4 * repeatCount; index++) {
      RunRequest.Builder request = RunRequest.builder(retainedFlow).setParam("n", ++runCount);
      evictedIds.add(client.runFlow(request.setRetain(Duration.ofSeconds(1)).build()).runId());
    }
    long evictionNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();

    List<Object> pythonArguments =
        new ArrayList<>(List.of(cluster.getDirectory().getClientConfigFile(), repeatCount, wideId));
    for (Map.Entry<String, String> flow : FLOWS.entrySet()) {
      Path file = cluster.writeFile(flow.getKey() + ".flow", HEADER + flow.getValue());
      pythonArguments.add(file);
      var _ = java.runFlow(file, ++runCount);
      timer.measureOperation(
          flow.getKey(),
          each -> each.runFlow(file, ++runCount),
          id -> client.getRun(id).computedWindowCount() == dayCount);
    }
    measureRead("all columns", each -> each.downloadResults(wideId, TableFormat.ARROW));
    measureRead("one column", each -> each.downloadColumn(wideId, "o7"));
    measureRead("newest window", each -> each.downloadLatestWindow(wideId));
    timer.measureOperation(
        "parquet url", each -> each.createParquetUrl(wideId), url -> url.contains("/v1/"));

    Futures.sleep(Duration.ofNanos(evictionNanos - System.nanoTime()));
    Set<String> newestIds = new HashSet<>(Set.of(findNewestRunId()));
    timer.measureOperation(
        "evicted read",
        each -> each.downloadResults(evictedIds.remove(), TableFormat.ARROW),
        // A read that recomputes submits a run.
        _ -> newestIds.add(findNewestRunId()));
    pythonArguments.add("--evicted=" + String.join(",", evictedIds));
    new Program(List.of(ROOT + "/bin/python", ROOT + "/benchmarks/python_features.py"))
        .runProcess(output -> output.transferTo(System.out), pythonArguments.toArray());
  }

  private String findNewestRunId() {
    return client
        .getConnection()
        .call(RunApi.LIST_RUNS, RunApi.ListRunsRequest.ALL.withLimit(1))
        .runs()
        .getFirst()
        .runId();
  }

  private void measureRead(String name, InterfaceTimer.Operation<Long> read) throws IOException {
    timer.measureOperation(name, read, read.call(new JavaInterface(client))::equals);
  }

  private static String repeatText(String template, int count, String separator) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(separator));
  }
}
