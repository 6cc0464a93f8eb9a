package io.fenceline.cli.ingest;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag by which a feed or a Kafka source reads its rows as an import's source does. */
final class SpecOption {
  @Option(
      names = "--spec",
      paramLabel = "NAME",
      description = "Read by the dataset's specification of this name, instead of by flags.")
  private @Nullable String name;

  @Nullable String getName() {
    return name;
  }
}
