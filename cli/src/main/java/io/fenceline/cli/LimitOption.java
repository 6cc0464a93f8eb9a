package io.fenceline.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --limit} option of a listing. */
public final class LimitOption {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most this many, up to 1000. Default: 100.")
  private @Nullable Integer value;

  public @Nullable Integer getValue() {
    return value;
  }
}
