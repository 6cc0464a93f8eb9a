package io.fenceline.cli;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the windows that end in (from, to]. */
public final class WindowOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only windows that end after this time.")
  private @Nullable Instant from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Only windows that end at or before this time.")
  private @Nullable Instant to;

  public @Nullable Instant getFrom() {
    return from;
  }

  public @Nullable Instant getTo() {
    return to;
  }
}
