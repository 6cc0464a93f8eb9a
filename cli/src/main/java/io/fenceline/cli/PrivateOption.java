package io.fenceline.cli;

import picocli.CommandLine.Option;

/** The {@code --private} flag of the commands that can create a dataset or model. */
public final class PrivateOption {
  @Option(
      names = "--private",
      description =
          "Only its owner, granted users and admins can read it and results computed from it.")
  private boolean isPrivate;

  public boolean isSet() {
    return isPrivate;
  }
}
