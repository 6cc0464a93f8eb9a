package io.fenceline.benchmarks.api;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The Java client, in this process. */
record JavaInterface(FencelineClient client) implements ClientInterface {
  @Override
  public void importFile(String dataset, Workload workload) {
    client.importFiles(ImportApi.ImportRequest.of(dataset), List.of(workload.csvFile()));
  }

  @Override
  public void sendFeed(String dataset, Workload workload) {
    try (FeedProducer producer = client.openProducer(dataset, "benchmark")) {
      new FeedDecoder(Schema.of(), ReadOptions.createDefault())
          .decodeFile(SourceFile.of(dataset, workload.csvFile()), producer::appendBatch);
    }
  }

  @Override
  public String runFlow(Path flowFile, int n) throws IOException {
    return client
        .runFlow(RunRequest.builder(Files.readString(flowFile)).setParam("n", n).build())
        .runId();
  }

  @Override
  public long downloadResults(String runId, TableFormat format) throws IOException {
    return ClientInterface.computeChecksum(client.downloadResults(runId, format));
  }

  @Override
  public long downloadColumn(String runId, String column) throws IOException {
    return ClientInterface.computeChecksum(
        client.downloadResults(
            ResultApi.DownloadRequest.of(runId, TableFormat.ARROW).withColumns(List.of(column))));
  }

  @Override
  public long downloadLatestWindow(String runId) throws IOException {
    return ClientInterface.computeChecksum(
        client.downloadResults(
            ResultApi.DownloadRequest.of(runId, TableFormat.ARROW).withLatestWindowCount(1)));
  }

  @Override
  public String createParquetUrl(String runId) {
    return client.createParquetUrl(ParquetApi.ResultUrlRequest.of(runId));
  }

  @Override
  public long exportDataset(String dataset, TableFormat format) throws IOException {
    return ClientInterface.computeChecksum(
        client
            .getConnection()
            .openStream(
                DatasetApi.EXPORT_DATASET, new DatasetApi.ExportRequest(dataset, null, format)));
  }

  @Override
  public long subscribeResults(String runId) {
    long rowCount = 0;
    try (Subscription windows = client.subscribeResults(runId, null)) {
      while (windows.hasNext()) {
        rowCount += windows.next().keys().size();
      }
    }
    return rowCount;
  }

  @Override
  public int listRuns() {
    return client.getConnection().call(RunApi.LIST_RUNS, RunApi.ListRunsRequest.ALL).runs().size();
  }
}
