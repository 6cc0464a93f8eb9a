package io.fenceline.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How long a signed URL works. */
public final class ValidityOption {
  @Option(
      names = "--valid-for",
      paramLabel = "DURATION",
      description = "How long anyone who has the URL can read it, such as 30m or 7d. Default: 1d.")
  private @Nullable Duration validity;

  public @Nullable Duration getValidity() {
    return validity;
  }
}
