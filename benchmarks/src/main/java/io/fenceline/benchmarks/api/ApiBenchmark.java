package io.fenceline.benchmarks.api;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Times the analyst's operations through the Java client, curl and the command line. Downloads are
 * checked by comparing their checksums across the three.
 */
public final class ApiBenchmark {
  private static final String TINY_FLOW =
      "flow tiny\ninput tiny\nbar 1m\nparam n = 1\noutput x = n * last(tiny.price)\n";
  private static final String LAUNCHER = System.getProperty("fenceline.root") + "/bin/fenceline";

  private final TestCluster cluster;
  private final FencelineClient client;
  private final ClientConfig config;
  private int tinyRunCount;

  private record Download(long byteCount, long checksum) {}

  private ApiBenchmark(TestCluster cluster) {
    this.cluster = cluster;
    client = cluster.getClient();
    config = ClientConfig.read(cluster.getDirectory().getClientConfigFile());
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 0 && arguments.length != 2) {
      System.err.println("Usage: ApiBenchmark [TICKS_FILE FLOW_FILE]");
      System.exit(2);
    }
    try (TestCluster cluster = TestCluster.builder().forBenchmark().start()) {
      var benchmark = new ApiBenchmark(cluster);
      if (arguments.length == 0) {
        benchmark.measureSmallInput();
      } else {
        benchmark.measureLargeInput(Path.of(arguments[0]), Path.of(arguments[1]));
      }
    }
  }

  private void measureSmallInput() throws Exception {
    String rows =
        "symbol,event_time,known_time,price\nA,2024-01-02T00:00:30Z,2024-01-02T00:01:00Z,2\n";
    client.importFiles(
        ImportApi.ImportRequest.of("tiny"), List.of(cluster.writeFile("tiny.csv", rows)));
    client.sealSnapshot(List.of(), null);
    measureOperation("java: new tiny run (first 100)", 100, this::runTinyFlow);
    measureOperation("java: new tiny run", 500, this::runTinyFlow);
    String runId = runTinyFlow().runId();
    double expectedValue = 2.0 * tinyRunCount;
    measureOperation(
        "java: read its window",
        500,
        () -> {
          try (Subscription windows = client.readWindows(runId, null, null)) {
            return checkEqual(
                expectedValue, Objects.requireNonNull(windows.next().values().get("x"))[0]);
          }
        });
    measureOperation(
        "java: check a flow", 500, () -> client.checkFlow(FlowFiles.of(TINY_FLOW), Map.of()));
    measureOperation("java: cluster status", 500, client::getClusterStatus);
    String flowFile = cluster.writeFile("tiny.flow", TINY_FLOW).toString();
    measureOperation(
        "cli: new tiny run",
        7,
        () -> runCommand("run", flowFile, "--param", "n=" + ++tinyRunCount));
    measureOperation("cli: cluster status", 7, () -> runCommand("cluster", "status"));
    measureDownload(runId, TableFormat.CSV, 7);
  }

  private void measureLargeInput(Path ticksFile, Path flowFile) throws Exception {
    client.importFiles(ImportApi.ImportRequest.of("ticks"), List.of(ticksFile));
    client.sealSnapshot(List.of(), null);
    Run run = client.runFlow(RunRequest.builder(Files.readString(flowFile)).build());
    String runId = run.runId();
    for (TableFormat format :
        List.of(TableFormat.ARROW, TableFormat.PARQUET, TableFormat.CSV, TableFormat.JSONL)) {
      measureDownload(runId, format, 5);
    }
    measureOperation(
        "java: hashes",
        5,
        () -> checkEqual(run.windowCount(), (long) client.readHashes(runId).size()));
    ResultWindow last = measureOperation("java: read windows", 5, () -> readLastWindow(runId));
    String time = last.windowEnd().toString();
    String key = last.keys().getFirst();
    measureOperation(
        "cli: explain",
        3,
        () -> runCommand("results", "explain", runId, "--window", time, "--key", key));
    measureOperation(
        "cli: history of one key",
        3,
        () -> runCommand("dataset", "history", "ticks", "--key", last.keys().getLast()));
    measureOperation("cli: drift", 1, () -> runCommand("results", "drift", runId));
  }

  private Run runTinyFlow() {
    Run run = client.runFlow(RunRequest.builder(TINY_FLOW).setParam("n", ++tinyRunCount).build());
    checkEqual(1L, run.computedWindowCount());
    return run;
  }

  private ResultWindow readLastWindow(String runId) {
    try (Subscription windows = client.readWindows(runId, null, null)) {
      ResultWindow last = windows.next();
      while (windows.hasNext()) {
        last = windows.next();
      }
      return last;
    }
  }

  private void measureDownload(String runId, TableFormat format, int repeatCount) throws Exception {
    String name = format.name().toLowerCase(Locale.ROOT);
    String url = "%s/v1/results/%s?format=%s".formatted(config.gateways().getFirst(), runId, name);
    Path headerFile = cluster.writeFile("header", "Authorization: Bearer " + config.token());
    Download expected =
        measureOperation(
            "java: download " + name,
            repeatCount,
            () -> consumeStream(client.downloadResults(runId, format)));
    measureOperation(
        "curl: download " + name,
        repeatCount,
        () ->
            checkEqual(expected, runProcess(List.of("curl", "-fsS", "-H", "@" + headerFile, url))));
    measureOperation(
        "cli: download " + name,
        repeatCount,
        () -> checkEqual(expected, runCommand("results", "get", runId, "--format", name)));
    System.out.printf(Locale.ROOT, "  %.1f MB%n", expected.byteCount() / 1e6);
  }

  private Download runCommand(String... arguments) throws IOException, InterruptedException {
    return runProcess(
        Stream.concat(
                Stream.of(LAUNCHER, "--config=" + cluster.getDirectory().getClientConfigFile()),
                Stream.of(arguments))
            .toList());
  }

  private static Download runProcess(List<String> command)
      throws IOException, InterruptedException {
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().remove("FENCELINE_JAVA_OPTIONS");
    Process process = builder.start();
    Download output = consumeStream(process.getInputStream());
    checkEqual(0, process.waitFor());
    return output;
  }

  private static Download consumeStream(InputStream input) throws IOException {
    var checksum = new CRC32C();
    try (input) {
      return new Download(
          input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum)),
          checksum.getValue());
    }
  }

  /** Runs {@code operation} once untimed, and returns that result. */
  private static <T> T measureOperation(String name, int repeatCount, Callable<T> operation)
      throws Exception {
    T result = operation.call();
    double[] millis = new double[repeatCount];
    for (int index = 0; index < repeatCount; index++) {
      long startNanos = System.nanoTime();
      operation.call();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        Locale.ROOT,
        "%-32s median %8.1f ms (%.1f to %.1f, n=%d)%n",
        name,
        millis[repeatCount / 2],
        millis[0],
        millis[repeatCount - 1],
        repeatCount);
    return result;
  }

  private static <T> T checkEqual(T expected, T actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException("Expected %s, but was %s".formatted(expected, actual));
    }
    return actual;
  }
}
