package io.fenceline.cli;

import java.io.IOException;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    description = {
      "Print the completion script for bash and zsh.",
      "Enable it with: source <(fenceline completion)"
    })
final class CompletionCommand extends ClientCommand {
  @Spec private CommandSpec commandSpec;

  @Override
  protected void execute() throws IOException {
    printLine(AutoComplete.bash("fenceline", commandSpec.root().commandLine()));
  }
}
