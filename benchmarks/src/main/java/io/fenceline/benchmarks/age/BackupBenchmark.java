package io.fenceline.benchmarks.age;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Directories;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.testing.bucket.TestBucket;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * Follows a cluster into a local MinIO beside another benchmark's load, and samples the backup's
 * age. It then kills the follower and every node, restores the backup with one interruption, and
 * compares the newest results.
 */
@Command(name = "BackupBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BackupBenchmark implements Callable<Integer> {
  private static final Path LAUNCHER =
      Path.of(System.getProperty("fenceline.root", "."), "bin", "fenceline");
  private static final int COMPARED_RUN_COUNT = 20;

  @Option(
      names = "--dir",
      required = true,
      description = "A running cluster, whose nodes are killed at the end.")
  private Path directory;

  @Option(names = "--seconds", description = "For how long the age is sampled.")
  private int durationSeconds = 120;

  @Option(
      names = "--kills",
      description = "How often the follower is killed and started again after that.")
  private int killCount = 1;

  @Option(names = "--no-restore", description = "End once the nodes are killed.")
  private boolean skipsRestore;

  private final TestBucket bucket = TestBucket.startWithObjectLock();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BackupBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (bucket) {
      Map<String, ContentHash> expectedHashes;
      Process follower = startFollower();
      try {
        sampleAges(follower);
        for (int index = 0; index < killCount; index++) {
          killProcess(follower);
          follower = startFollower();
        }
        FencelineClient client = connectClient(directory);
        expectedHashes = hashResults(client, listNewestRuns(client));
        awaitRound();
        openCluster(directory).kill();
        System.out.printf("The backup lacks the last %.1f s%n", measureAgeSeconds());
      } finally {
        killProcess(follower);
      }
      System.out.println(
          "The bucket holds "
              + ByteSizes.format(
                  bucket.listObjects("backup/").values().stream().mapToLong(size -> size).sum()));
      Directories.deleteRecursively(directory.resolve("nodes"));
      return skipsRestore || restoreCluster(expectedHashes) ? 0 : 1;
    }
  }

  private Process startFollower() throws IOException {
    long startNanos = System.nanoTime();
    Process follower = createCommand("backup", directory, "--follow").inheritIO().start();
    awaitRound();
    System.out.printf("A follower's first round ended after %.1f s%n", measureSeconds(startNanos));
    return follower;
  }

  private void sampleAges(Process follower) {
    Duration firstCpuTime = follower.info().totalCpuDuration().orElseThrow();
    long firstByteCount = readSummaryField("blob_byte_count");
    List<Double> ages = new ArrayList<>();
    for (long startNanos = System.nanoTime(); measureSeconds(startNanos) < durationSeconds; ) {
      ages.add(measureAgeSeconds());
      Futures.sleep(Duration.ofMillis(100));
    }
    Collections.sort(ages);
    System.out.printf(
        "The backup's age: median %.1f s, p99 %.1f s, greatest %.1f s. It grew by %s a second, for %.2f cores%n",
        ages.get(ages.size() / 2),
        ages.get(ages.size() * 99 / 100),
        ages.getLast(),
        ByteSizes.format(
            Math.max(0, readSummaryField("blob_byte_count") - firstByteCount) / durationSeconds),
        follower.info().totalCpuDuration().orElseThrow().minus(firstCpuTime).toMillis()
            / 1e3
            / durationSeconds);
  }

  /** Returns whether the results were equal, both before and after the blobs were copied. */
  private boolean restoreCluster(Map<String, ContentHash> expectedHashes) throws IOException {
    Path restored = Files.createTempDirectory("restored-cluster");
    Process restore = null;
    try {
      long startNanos = System.nanoTime();
      restore = createCommand("restore", restored).redirectErrorStream(true).start();
      if (restore
          .inputReader(StandardCharsets.UTF_8)
          .lines()
          .noneMatch(line -> line.contains("serves reads"))) {
        throw new IOException("The restore has failed");
      }
      System.out.printf(
          "The restored cluster serves reads after %.1f s%n", measureSeconds(startNanos));
      boolean isEqual =
          hashResults(connectClient(restored), expectedHashes.keySet()).equals(expectedHashes);
      System.out.printf(
          "%d results read after %.1f s; equal: %b%n",
          expectedHashes.size(), measureSeconds(startNanos), isEqual);
      if (restore.isAlive()) {
        killProcess(restore);
        openCluster(restored).kill();
        System.out.println("Killed the restore and its nodes");
        restore = createCommand("restore", restored).inheritIO().start();
      }
      isEqual &= Futures.await(restore.onExit()).exitValue() == 0;
      System.out.printf("The restore ended after %.1f s%n", measureSeconds(startNanos));
      isEqual &=
          hashResults(connectClient(restored), expectedHashes.keySet()).equals(expectedHashes);
      System.out.println("The results are equal: " + isEqual);
      return isEqual;
    } finally {
      if (restore != null) {
        killProcess(restore);
      }
      if (new ClusterDirectory(restored).isInitialized()) {
        openCluster(restored).kill();
      }
      Directories.deleteRecursively(restored);
    }
  }

  private static List<String> listNewestRuns(FencelineClient client) {
    return client
        .getConnection()
        .call(
            RunApi.LIST_RUNS,
            RunApi.ListRunsRequest.ALL.withState(Run.State.SUCCEEDED).withLimit(COMPARED_RUN_COUNT))
        .runs()
        .stream()
        .map(Run::runId)
        .toList();
  }

  private static Map<String, ContentHash> hashResults(
      FencelineClient client, Collection<String> runIds) throws IOException {
    Map<String, ContentHash> hashes = new HashMap<>();
    for (String runId : runIds) {
      try (var input =
          new DigestInputStream(
              client.downloadResults(runId, TableFormat.ARROW), ContentHash.createDigest())) {
        input.transferTo(OutputStream.nullOutputStream());
        hashes.put(runId, ContentHash.fromDigest(input.getMessageDigest()));
      }
    }
    return hashes;
  }

  /** Waits for a follower's round that starts after this call. */
  private void awaitRound() {
    long time = TimeSource.SYSTEM.getWallNanos();
    while (bucket.listObjects("backup/backup.json").isEmpty()
        || !readHead().get("is_following").asBoolean()
        || readSummaryField("start_time") < time) {
      Futures.sleep(Duration.ofMillis(100));
    }
  }

  private double measureAgeSeconds() {
    long startTime = readSummaryField("start_time");
    return (TimeSource.SYSTEM.getWallNanos() - startTime) / 1e9;
  }

  private long readSummaryField(String name) {
    return readHead().at("/backup/summary/" + name).asLong();
  }

  private JsonNode readHead() {
    return Codec.getJsonMapper().readTree(bucket.readObject("backup/backup.json"));
  }

  private ProcessBuilder createCommand(String name, Path clusterDirectory, String... options) {
    List<String> command =
        new ArrayList<>(List.of(LAUNCHER.toString(), "cluster", name, "--dir=" + clusterDirectory));
    bucket.listCliOptions("backup").stream()
        .map(option -> option.replace("--object-store=", "").replace("--s3-", "--backup-"))
        .forEach(command::add);
    command.addAll(List.of(options));
    var builder = new ProcessBuilder(command);
    builder.environment().remove("FENCELINE_JAVA_OPTIONS");
    return builder;
  }

  private static FencelineClient connectClient(Path clusterDirectory) {
    return new FencelineClient(
        ClientConfig.read(new ClusterDirectory(clusterDirectory).getClientConfigFile()));
  }

  private static LocalCluster openCluster(Path clusterDirectory) {
    return new LocalCluster(
        new ClusterDirectory(clusterDirectory), null, _ -> LocalCluster.ExtraOptions.NONE);
  }

  private static void killProcess(Process process) {
    Futures.await(process.destroyForcibly().onExit());
  }

  private static double measureSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
