package io.fenceline.benchmarks.api;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
  private final InterfaceTimer timer;
  private final int repeatCount;
  private int datasetCount;
  private int runCount;

  private ApiBenchmark(TestCluster cluster, Workload workload, int repeatCount) {
    this.workload = workload;
    this.repeatCount = repeatCount;
    client = cluster.getClient();
    timer = new InterfaceTimer(cluster, repeatCount);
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
    String runId = java.runFlow(workload.flowFile(), 0);
    timer.measureOperation(
        "run",
        each -> each.runFlow(workload.flowFile(), ++runCount),
        id -> client.getRun(id).computedWindowCount() == workload.windowCount());
    for (TableFormat format : FORMATS) {
      InterfaceTimer.Operation<Long> download = each -> each.downloadResults(runId, format);
      InterfaceTimer.Operation<Long> export = each -> each.exportDataset(Workload.DATASET, format);
      timer.measureOperation("results " + format, download, download.call(java)::equals);
      timer.measureOperation("export " + format, export, export.call(java)::equals);
    }
    timer.measureOperation(
        "subscribe",
        each -> each.subscribeResults(runId),
        rowCount -> rowCount == workload.getRowCount());
    timer.measureOperation(
        "list runs", ClientInterface::listRuns, count -> count == java.listRuns());
  }

  /** Runs last, because a feed causes compaction in the background. */
  private void measureWrites() throws IOException {
    Predicate<String> hasAllRows =
        dataset -> client.getDataset(dataset).rowCount() == workload.getRowCount();
    timer.measureOperation(
        "import",
        each -> {
          String dataset = "import" + ++datasetCount;
          each.importFile(dataset, workload);
          return dataset;
        },
        hasAllRows);
    timer.measureOperation(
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
}
