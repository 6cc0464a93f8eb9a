package io.fenceline.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.cli.ClientCommand;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;

@Command(
    description =
        "Run one flow in batch, live and replay mode on a temporary cluster, while workers are killed and paused, and compare the results' hashes.")
public final class DemoCommand extends ClientCommand {
  @Override
  protected void execute() throws IOException {
    printLine("Starting a temporary cluster of 3 coordinators, 3 stores, 1 gateway and 3 workers");
    try (var cluster = new DemoCluster()) {
      cluster.startNodes();
      new Demo(cluster, new PrintStream(getTerminal().out(), true, UTF_8)).runSteps();
    }
    printLine("The cluster is stopped and deleted. Start your own with: fenceline cluster up");
  }
}
