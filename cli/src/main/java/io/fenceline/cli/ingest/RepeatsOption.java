package io.fenceline.cli.ingest;

import io.fenceline.client.ingest.ImportApi.Repeats;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --repeats} flag of imports, feeds and Kafka sources. */
final class RepeatsOption {
  @Option(
      names = "--repeats",
      paramLabel = "revisions|records",
      description =
          "What a repeated key and event time means, without a record id column. Default: the first that the dataset was given.")
  private @Nullable Repeats repeats;

  @Nullable Repeats getValue() {
    return repeats;
  }
}
