package io.fenceline.node.command;

import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fenceline cluster down}. */
@Command(name = "down", description = "Stop this machine's nodes, and keep their data.")
public final class ClusterDownCommand implements Runnable {
  @Mixin private DirectoryOption directoryOption;

  @Option(names = "--host", description = "This machine's name in a topology of several hosts.")
  private @Nullable String host;

  @Override
  public void run() {
    new LocalCluster(directoryOption.getDirectory(), host, _ -> ExtraOptions.NONE).stop();
  }
}
