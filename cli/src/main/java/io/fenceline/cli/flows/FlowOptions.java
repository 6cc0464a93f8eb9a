package io.fenceline.cli.flows;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.flow.FlowSource;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A flow file and its parameter overrides. */
public final class FlowOptions {
  @Parameters(index = "0", paramLabel = "FILE", description = "The flow file.")
  private Path file;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "Override a param. Repeatable.")
  private Map<String, BigDecimal> params = new LinkedHashMap<>();

  /** Reads the flow file and the files that it includes. */
  public RunRequest.Builder createRequestBuilder() {
    FlowSource source = FlowSource.load(file);
    RunRequest.Builder builder =
        RunRequest.builder(new FlowFiles(source.text(), source.fileName(), source.includes()));
    params.forEach((name, value) -> builder.setParam(name, value.doubleValue()));
    return builder;
  }
}
