package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupWriter;
import io.fenceline.coordinator.backup.ContinuousBackup;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.transport.Address;
import io.fenceline.transport.RpcServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster and the command tell what each backup lacks. */
@Timeout(400)
class BackupReportingIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void deadFollowerAgesDespiteItsFastClockAndOtherBackups(@TempDir Path directory)
      throws Exception {
    Path remotePath = directory.resolve("remote");
    var remote = new BackupDirectory(remotePath);
    try (TestCluster cluster = createCluster().withoutFaults().start();
        NodeContext context = openContextWithFastClock(cluster)) {
      long fullTime = new BackupWriter(context, remote).writeBackup().startTime();
      Thread follower = startFollower(context, remote);
      try {
        await().atMost(TIMEOUT).until(() -> remote.readSummary().startTime() > fullTime);
      } finally {
        follower.interrupt();
        follower.join();
      }
      await().atMost(TIMEOUT).until(() -> readAgeSeconds(cluster) >= 5);

      runBackup(cluster, directory.resolve("local")).requireOutput();

      assertThat(await().atMost(TIMEOUT).until(() -> readAgeSeconds(cluster), age -> age >= 0))
          .isGreaterThanOrEqualTo(5);
      assertThat(runBackup(cluster, "unknown", "--forget").stderr())
          .contains("only those to [%s]".formatted(remotePath));
      runBackup(cluster, remotePath, "--forget").requireOutput();
      assertThat(runBackup(cluster, "unknown", "--forget").stderr()).contains("only those to []");

      new BackupWriter(context, remote).writeBackup(false, /* isContinuous= */ true);
      assertThat(runBackup(cluster, "unknown", "--forget").stderr())
          .contains("only those to [%s]".formatted(remotePath));
      new BackupWriter(context, remote).writeBackup();
      assertThat(runBackup(cluster, "unknown", "--forget").stderr()).contains("only those to []");
    }
  }

  @Test
  void backupCopiesAllButLostBlobsAndKeepsOneThatPrecedesThem(@TempDir Path directory) {
    Path older = directory.resolve("older");
    Path newer = directory.resolve("newer");
    String expected;
    try (TestCluster cluster = createCluster().start()) {
      runBackup(cluster, older).requireOutput();
      importRow(cluster, "lost", 1);
      cluster.wipeNode(cluster.getNode("store-1"));
      cluster.startNode(cluster.getNode("store-1"));
      importRow(cluster, "intact", 2);
      cluster.runCli("snapshot", "seal").requireOutput();
      expected = cluster.runCli("dataset", "export", "intact").requireOutput();

      CliResult first = runBackup(cluster, newer);
      CliResult second = runBackup(cluster, newer);

      assertThat(first.exitCode()).isNotZero();
      assertThat(first.stderr()).contains("has been written, but lacks 1 blobs");
      assertThat(second.exitCode()).isZero();
      assertThat(second.stderr()).contains("except 1 blobs that the cluster has lost");
      assertThat(runBackup(cluster, older).stderr()).contains("so it is kept");
    }

    try (TestCluster restored = createCluster().create()) {
      assertThat(
              restored
                  .runCli("cluster", "restore", newer, "--dir", restored.getDirectory().path())
                  .stderr())
          .contains("all but 1 of the blobs");
      assertThat(restored.runCli("dataset", "export", "intact").requireOutput())
          .isEqualTo(expected);
    }
  }

  @Test
  void blobThatTheStoresLackIsSalvagedFromItsPackOrCopiedOnceItReturns(@TempDir Path directory)
      throws Exception {
    Path damaged = directory.resolve("damaged");
    var followed = new BackupDirectory(directory.resolve("followed"));
    try (TestCluster cluster = createCluster().start()) {
      NodeContext context = cluster.getContext();
      NodeProcess store = cluster.getNode("store-1");
      importRow(cluster, "absent", 1);
      runBackup(cluster, damaged).requireOutput();
      Path pack = RaftDirectory.listFiles(damaged.resolve("blobs")).getFirst();
      byte[] content = Files.readAllBytes(pack);
      content[content.length - 1] ^= 1;
      Files.write(pack, content);
      var image = DiskImage.capture(cluster, List.of(store), directory.resolve("image"));
      cluster.wipeNode(store);
      cluster.startAllNodes();

      assertThat(new BackupWriter(context, new BackupDirectory(damaged)).writeBackup().blobCount())
          .isOne();

      long fullTime = new BackupWriter(context, followed).writeBackup(false, true).startTime();
      Thread follower = startFollower(context, followed);
      try {
        await().atMost(TIMEOUT).until(() -> followed.readSummary().startTime() > fullTime);
        assertThat(followed.readSummary().lostBlobCount()).isOne();
        image.restoreDisk(store);
        cluster.startNode(store);

        await().atMost(TIMEOUT).until(() -> followed.readSummary().lostBlobCount() == 0);
        assertThat(followed.readSummary().blobCount()).isOne();
      } finally {
        follower.interrupt();
        follower.join();
      }
    }
  }

  @Test
  void followerContinuesPastABlobWhoseOnlyCopyIsCorrupt(@TempDir Path directory) throws Exception {
    var followed = new BackupDirectory(directory.resolve("followed"));
    try (TestBucket bucket = TestBucket.start();
        var tier =
            TieredCluster.start(
                createCluster().create(), bucket, "corrupt", Duration.ofSeconds(1))) {
      NodeContext context = tier.cluster().getContext();
      importRow(tier.cluster(), "moved", 1);
      tier.awaitAllMoved();
      String key = tier.listObjects().keySet().stream().findFirst().orElseThrow();
      byte[] content = bucket.readObject(key);
      bucket.writeObject(key, new byte[content.length]);

      long fullTime = new BackupWriter(context, followed).writeBackup(false, true).startTime();
      Thread follower = startFollower(context, followed);
      try {
        // The follower asks for the blob again between two rounds.
        long roundTime =
            await()
                .atMost(TIMEOUT)
                .until(() -> followed.readSummary().startTime(), time -> time > fullTime);
        await()
            .atMost(TIMEOUT)
            .until(() -> !follower.isAlive() || followed.readSummary().startTime() > roundTime);
        assertThat(follower.isAlive()).isTrue();
        assertThat(followed.readSummary().lostBlobCount()).isOne();
        bucket.writeObject(key, content);

        await().atMost(TIMEOUT).until(() -> followed.readSummary().lostBlobCount() == 0);
      } finally {
        follower.interrupt();
        follower.join();
      }
    }
  }

  private static Thread startFollower(NodeContext context, BackupDirectory backup) {
    return Thread.ofPlatform()
        .start(
            new FutureTask<>(() -> {
              new ContinuousBackup(context, backup).followCluster();
              return true;
            }));
  }

  private static void importRow(TestCluster cluster, String dataset, int value) {
    String rows = "symbol,event_time,x\nA,2024-01-02T00:00Z,%d\n".formatted(value);
    cluster
        .runCli("import", dataset, cluster.writeFile("rows.csv", rows), "--known-delay=0s")
        .requireOutput();
  }

  /** Returns -1 if the catalog has not answered the gateway in time. */
  private static long readAgeSeconds(TestCluster cluster) {
    Long ageSeconds = cluster.getClient().getClusterStatus().backupAgeSeconds();
    return ageSeconds == null ? -1 : ageSeconds;
  }

  private static CliResult runBackup(TestCluster cluster, Object... arguments) {
    return cluster.runCli(
        Stream.concat(
                Stream.of("cluster", "backup", "--dir", cluster.getDirectory().path()),
                Stream.of(arguments))
            .toArray());
  }

  private static NodeContext openContextWithFastClock(TestCluster cluster) {
    NodeContext context = cluster.getContext();
    return new NodeContext(
        context.getConfig(),
        context.getNodeInfo(),
        context.getCredentials(),
        RpcServer.start(new Address("127.0.0.1", 0), context.getCredentials()),
        new TimeSource() {
          @Override
          public long getWallNanos() {
            return TimeSource.SYSTEM.getWallNanos() + Times.HOUR;
          }

          @Override
          public long getMonotonicNanos() {
            return System.nanoTime();
          }
        });
  }

  private static TestCluster.Builder createCluster() {
    return TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(0);
  }
}
