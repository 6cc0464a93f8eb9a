package io.fenceline.cli.results;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.ValidityOption;
import io.fenceline.cli.WindowOptions;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ParquetApi;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Print the URL of a Parquet file of each run, for Polars or DuckDB.")
public final class ResultUrlCommand extends ClientCommand {
  @Parameters(
      paramLabel = "RUN",
      arity = "1..*",
      description = "A run's id, or a flow as [OWNER:]NAME@VERSION.")
  private List<String> sources;

  @Mixin private WindowOptions windows;
  @Mixin private ValidityOption validity;

  @Option(
      names = "--include-params",
      description = "Add the columns run_id and param_NAME, which tell the runs of a sweep apart.")
  private boolean includesParams;

  @Override
  protected void execute() throws IOException {
    FencelineClient client = createClient();
    for (String source : sources) {
      var request =
          new ParquetApi.ResultUrlRequest(
              source, windows.getFrom(), windows.getTo(), includesParams, validity.getValidity());
      printLine(client.createParquetUrl(request, note -> printStatus("warning: " + note)));
    }
  }
}
