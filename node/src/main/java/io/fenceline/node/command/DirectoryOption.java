package io.fenceline.node.command;

import io.fenceline.client.ClientConfig;
import io.fenceline.node.config.ClusterDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that work on a cluster directory. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster directory. Default: ~/.fenceline/cluster.")
  Path path = ClientConfig.getDefaultClusterDirectory();

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }

  /** Creates the directory, and excludes other commands until the returned channel is closed. */
  FileChannel lockDirectory() throws IOException {
    getDirectory().createDirectory();
    FileChannel channel =
        FileChannel.open(
            path.resolve("launcher.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }
}
