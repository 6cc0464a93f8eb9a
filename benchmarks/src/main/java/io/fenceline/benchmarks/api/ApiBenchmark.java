package io.fenceline.benchmarks.api;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Times an analyst's operations through the Java client, curl, the command line and Python. The
 * first three must download equal bytes, and Python compares its tables with the input file.
 */
public final class ApiBenchmark {
  private static final List<TableFormat> FORMATS =
      List.of(TableFormat.ARROW, TableFormat.PARQUET, TableFormat.CSV, TableFormat.JSONL);

  private final FencelineClient client;
  private final Workload workload;
  private final Map<String, ClientInterface> interfaces = new LinkedHashMap<>();
  private final int repeatCount;
  private int datasetCount;
  private int runCount;

  /** The timed part of an operation. */
  private interface Operation<T> {
    T call(ClientInterface client) throws IOException;
  }

  private ApiBenchmark(TestCluster cluster, Workload workload, int repeatCount) {
    this.workload = workload;
    this.repeatCount = repeatCount;
    client = cluster.getClient();
    interfaces.put("java", new JavaInterface(client));
    interfaces.put("curl", new CurlInterface(cluster));
    interfaces.put("cli", new CliInterface(cluster.getDirectory().getClientConfigFile()));
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      System.err.println("Usage: ApiBenchmark KEY_COUNT WINDOW_COUNT REPEAT_COUNT");
      System.exit(2);
    }
    int[] counts = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    try (TestCluster cluster = TestCluster.builder().forBenchmark().start()) {
      var benchmark =
          new ApiBenchmark(cluster, Workload.writeFiles(cluster, counts[0], counts[1]), counts[2]);
      benchmark.measureRunsAndReads();
      benchmark.measurePython(cluster.getDirectory().getClientConfigFile());
      benchmark.measureWrites();
    }
  }

  private void measureRunsAndReads() throws IOException {
    var java = new JavaInterface(client);
    java.importFile(Workload.DATASET, workload);
    client.sealSnapshot(List.of(), workload.getEndTime());
    String runId = java.runFlow(workload, 0);
    measureOperation(
        "run",
        each -> each.runFlow(workload, ++runCount),
        id -> client.getRun(id).computedWindowCount() == workload.windowCount());
    for (TableFormat format : FORMATS) {
      Operation<Long> download = each -> each.downloadResults(runId, format);
      Operation<Long> export = each -> each.exportDataset(Workload.DATASET, format);
      measureOperation("results " + format, download, download.call(java)::equals);
      measureOperation("export " + format, export, export.call(java)::equals);
    }
    measureOperation(
        "subscribe",
        each -> each.subscribeResults(runId),
        rowCount -> rowCount == workload.getRowCount());
    measureOperation("list runs", ClientInterface::listRuns, count -> count == java.listRuns());
  }

  /** Runs last, because a feed causes compaction in the background. */
  private void measureWrites() throws IOException {
    Predicate<String> hasAllRows =
        dataset -> client.getDataset(dataset).rowCount() == workload.getRowCount();
    measureOperation(
        "import",
        each -> {
          String dataset = "import" + ++datasetCount;
          each.importFile(dataset, workload);
          return dataset;
        },
        hasAllRows);
    measureOperation(
        "feed",
        each -> {
          String dataset = "feed" + ++datasetCount;
          each.sendFeed(dataset, workload);
          return dataset;
        },
        hasAllRows);
  }

  private void measurePython(Path configFile) throws IOException {
    String rootDirectory = System.getProperty("fenceline.root");
    new Program(
            List.of(rootDirectory + "/bin/python", rootDirectory + "/benchmarks/python_client.py"))
        .runProcess(
            output -> output.transferTo(System.out),
            configFile,
            workload.csvFile(),
            workload.flowFile(),
            repeatCount);
  }

  /** Alternates between the interfaces, and prints each one's median and range in milliseconds. */
  private <T> void measureOperation(String name, Operation<T> operation, Predicate<T> isCorrect)
      throws IOException {
    var millisByInterface = new LinkedHashMap<String, double[]>();
    for (int index = 0; index < repeatCount; index++) {
      for (Map.Entry<String, ClientInterface> entry : interfaces.entrySet()) {
        long startNanos = System.nanoTime();
        T result = operation.call(entry.getValue());
        millisByInterface.computeIfAbsent(entry.getKey(), _ -> new double[repeatCount])[index] =
            (System.nanoTime() - startNanos) / 1e6;
        if (!isCorrect.test(result)) {
          throw new IllegalStateException(
              "%s through %s gave a wrong result: %s".formatted(name, entry.getKey(), result));
        }
      }
    }
    System.out.printf("%-16s", name.toLowerCase(Locale.ROOT));
    millisByInterface.forEach((interfaceName, millis) -> {
      Arrays.sort(millis);
      System.out.printf(
          Locale.ROOT,
          "  %s %.0f ms (%.0f to %.0f)",
          interfaceName,
          millis[repeatCount / 2],
          millis[0],
          millis[repeatCount - 1]);
    });
    System.out.println();
  }
}
