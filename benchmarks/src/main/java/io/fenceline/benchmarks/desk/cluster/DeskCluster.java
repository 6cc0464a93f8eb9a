package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Futures;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.testing.bucket.TestBucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the measured cluster: a temporary one, or one that is running. */
public final class DeskCluster {
  @Option(
      names = "--dir",
      description = "The directory of a running cluster, whose nodes on this host get the faults.")
  private @Nullable Path directory;

  @Option(names = "--host", description = "This host's name in that cluster, if it has several.")
  private @Nullable String host;

  @Option(names = "--config", description = "The client.json of a cluster on other hosts.")
  private @Nullable Path configFile;

  @Option(names = "--launcher", description = "The command that starts the temporary cluster.")
  private Path launcher = Path.of(System.getProperty("fenceline.root", "."), "bin", "fenceline");

  @Option(names = "--cluster-options", description = "The options of its 'cluster up'.")
  private String clusterOptions = "--stores=4 --gateways=2";

  @Option(
      names = "--bucket",
      description = "Give the temporary cluster an object store, in a local MinIO.")
  private boolean hasBucket;

  /** Unless a cluster was named, starts one that is deleted when this process exits. */
  public ClientConfig connect() throws IOException {
    if (directory == null && configFile == null) {
      Path temporaryDirectory = Files.createTempDirectory("desk-cluster");
      directory = temporaryDirectory;
      TestBucket bucket = hasBucket ? TestBucket.start() : null;
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> deleteCluster(temporaryDirectory, bucket)));
      List<String> command = new ArrayList<>(List.of(launcher.toString(), "cluster", "up"));
      command.add("--dir=" + directory);
      command.addAll(List.of(clusterOptions.strip().split("\\s+")));
      if (bucket != null) {
        command.addAll(bucket.listCliOptions("desk"));
      }
      var builder = new ProcessBuilder(command).inheritIO();
      builder.environment().remove("FENCELINE_JAVA_OPTIONS");
      if (Futures.await(builder.start().onExit()).exitValue() != 0) {
        throw new IOException("The cluster did not start: " + command);
      }
    }
    return ClientConfig.read(
        configFile != null
            ? configFile
            : new ClusterDirectory(Objects.requireNonNull(directory)).getClientConfigFile());
  }

  /** Returns the nodes on this host, unless only {@code --config} was given. */
  public Optional<LocalCluster> findLocalNodes() {
    return Optional.ofNullable(directory)
        .map(path ->
            new LocalCluster(
                new ClusterDirectory(path), host, _ -> LocalCluster.ExtraOptions.NONE));
  }

  private void deleteCluster(Path temporaryDirectory, @Nullable TestBucket bucket) {
    if (new ClusterDirectory(temporaryDirectory).isInitialized()) {
      findLocalNodes().orElseThrow().kill();
    }
    try (bucket) {
      PathUtils.deleteDirectory(temporaryDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
