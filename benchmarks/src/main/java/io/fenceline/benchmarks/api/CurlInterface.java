package io.fenceline.benchmarks.api;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.TableFormat;
import io.fenceline.core.Codec;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The HTTP API, with a new curl process for each request. */
final class CurlInterface implements ClientInterface {
  private static final Pattern ROW_COUNT = Pattern.compile("\"row_count\":([0-9]+)");

  private final String baseUrl;
  private final Program curl;

  CurlInterface(TestCluster cluster) {
    ClientConfig config = ClientConfig.read(cluster.getDirectory().getClientConfigFile());
    Path headerFile = cluster.writeFile("header", "Authorization: Bearer " + config.token());
    baseUrl = config.gateways().getFirst() + "/v1/";
    curl = new Program(List.of("curl", "-fsS", "-H", "@" + headerFile));
  }

  @Override
  public void importFile(String dataset, Workload workload) throws IOException {
    uploadFile(baseUrl + "datasets/" + dataset + "/import", workload.csvFile());
  }

  @Override
  public void sendFeed(String dataset, Workload workload) throws IOException {
    String url = baseUrl + "datasets/" + dataset + "/producers/benchmark/";
    long token = postJson(url + "open", Map.of("session_id", dataset)).get("fence_token").asLong();
    for (int sequence = 0; sequence < workload.batchFiles().size(); sequence++) {
      uploadFile(
          url + "batches?fence_token=" + token + "&sequence=" + sequence,
          workload.batchFiles().get(sequence));
    }
    postJson(url + "close", Map.of("fence_token", token));
  }

  @Override
  public String runFlow(Path flowFile, int n) throws IOException {
    var flow = Map.of("text", Files.readString(flowFile));
    JsonNode run =
        postJson(
            baseUrl + "runs",
            Map.of("flow", flow, "params", Map.of("n", n), "wait_millis", 30_000));
    String runId = run.get("run_id").asString();
    while (run.get("state").asString().equals("running")) {
      run = curl.readJson(baseUrl + "runs/" + runId + "?wait_millis=30000");
    }
    return runId;
  }

  @Override
  public long downloadResults(String runId, TableFormat format) throws IOException {
    return curl.runProcess(
        ClientInterface::computeChecksum, baseUrl + "results/" + runId + "?format=" + format);
  }

  @Override
  public long downloadColumn(String runId, String column) throws IOException {
    return curl.runProcess(
        ClientInterface::computeChecksum,
        baseUrl + "results/" + runId + "?format=arrow&column=" + column);
  }

  @Override
  public long downloadLatestWindow(String runId) throws IOException {
    return curl.runProcess(
        ClientInterface::computeChecksum,
        baseUrl + "results/" + runId + "?format=arrow&latest_window_count=1");
  }

  @Override
  public String createParquetUrl(String runId) throws IOException {
    return curl.readJson(baseUrl + "results/" + runId + "/parquet-url").get("path").asString();
  }

  @Override
  public long exportDataset(String dataset, TableFormat format) throws IOException {
    return curl.runProcess(
        ClientInterface::computeChecksum,
        baseUrl + "datasets/" + dataset + "/export?format=" + format);
  }

  @Override
  public long subscribeResults(String runId) throws IOException {
    return curl.runProcess(
        output ->
            Program.streamLines(output)
                .map(ROW_COUNT::matcher)
                .filter(Matcher::find)
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum(),
        baseUrl + "results/" + runId + "/subscription");
  }

  @Override
  public int listRuns() throws IOException {
    return curl.readJson(baseUrl + "runs").get("runs").size();
  }

  private JsonNode postJson(String url, Object body) throws IOException {
    return curl.readJson("--data-binary", Codec.toJson(body), url);
  }

  private void uploadFile(String url, Path file) throws IOException {
    curl.readJson("-X", "POST", "-T", file, url);
  }
}
