package io.fenceline.cli;

import io.fenceline.core.Codec;
import picocli.CommandLine.Option;

/** The {@code --json} flag. */
public final class JsonOption {
  @Option(names = "--json", description = "Print JSON.")
  private boolean isSet;

  /** Returns {@code value} as JSON if the flag is set, and otherwise {@code text}. */
  public String formatOutput(Object value, Object text) {
    return isSet ? Codec.toJson(value) : text.toString();
  }
}
