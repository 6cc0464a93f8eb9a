package io.fenceline.benchmarks.api;

import io.fenceline.client.TableFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** The command line, with a new process for each operation. */
record CliInterface(Program cli) implements ClientInterface {
  CliInterface(Path configFile) {
    this(
        new Program(
            List.of(
                "env",
                "FENCELINE_CONFIG=" + configFile,
                System.getProperty("fenceline.root") + "/bin/fenceline")));
  }

  @Override
  public void importFile(String dataset, Workload workload) throws IOException {
    cli.runProcess(InputStream::readAllBytes, "import", dataset, workload.csvFile());
  }

  @Override
  public void sendFeed(String dataset, Workload workload) throws IOException {
    cli.runProcess(InputStream::readAllBytes, "feed", "send", dataset, workload.csvFile());
  }

  @Override
  public String runFlow(Path flowFile, int n) throws IOException {
    return cli.readJson("run", flowFile, "--param=n=" + n, "--json").get("run_id").asString();
  }

  @Override
  public long downloadResults(String runId, TableFormat format) throws IOException {
    return cli.runProcess(
        ClientInterface::computeChecksum, "results", "get", runId, "--format", format);
  }

  @Override
  public long downloadColumn(String runId, String column) throws IOException {
    return cli.runProcess(
        ClientInterface::computeChecksum,
        "results",
        "get",
        runId,
        "--format=arrow",
        "--column",
        column);
  }

  @Override
  public long downloadLatestWindow(String runId) throws IOException {
    return cli.runProcess(
        ClientInterface::computeChecksum, "results", "get", runId, "--format=arrow", "--latest");
  }

  @Override
  public String createParquetUrl(String runId) throws IOException {
    return new String(
        cli.runProcess(InputStream::readAllBytes, "results", "url", runId), StandardCharsets.UTF_8);
  }

  @Override
  public long exportDataset(String dataset, TableFormat format) throws IOException {
    return cli.runProcess(
        ClientInterface::computeChecksum, "dataset", "export", dataset, "--format", format);
  }

  @Override
  public long subscribeResults(String runId) throws IOException {
    return cli.runProcess(
        output -> Program.streamLines(output).skip(1).count(), "results", "get", runId, "--follow");
  }

  @Override
  public int listRuns() throws IOException {
    return cli.readJson("runs", "list", "--json").size();
  }
}
