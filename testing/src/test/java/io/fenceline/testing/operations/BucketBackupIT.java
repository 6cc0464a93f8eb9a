package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.coordinator.backup.BackupBucket;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.coordinator.backup.CompleteBackup;
import io.fenceline.core.Codec;
import io.fenceline.core.TimeSource;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.testing.bucket.BucketProxy.Fault;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The bucket has Object Lock, and so refuses a {@code PUT} without a checksum. */
@Timeout(600)
class BucketBackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @AutoClose private final TestBucket bucket = TestBucket.startWithObjectLock();
  private final TierSettings settings = bucket.createSettings("backup", Duration.ofDays(1));
  private final RecordedHistory history = new RecordedHistory();
  private final NavigableMap<Long, Long> rowCountsByTime = new ConcurrentSkipListMap<>();
  private final List<Process> followers = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void followsThroughFaultsAndServesReadsBeforeTheBlobsAreRestored() throws Exception {
    try (TestCluster cluster = createCluster().start();
        var _ = startFeed(cluster)) {
      history.publishNextDay(cluster);
      Process killed = startFollower(cluster);
      awaitRound(killed);
      for (Fault fault : List.of(Fault.DOWN, Fault.LOST_RESPONSES, Fault.DAMAGED_UPLOADS)) {
        long faultCount = bucket.getProxy().getFaultCount();
        bucket.getProxy().setFault(fault);
        await().atMost(TIMEOUT).until(() -> bucket.getProxy().getFaultCount() >= faultCount + 2);
      }
      bucket.getProxy().setFault(Fault.NONE);
      awaitRound(killed);
      killed.destroyForcibly().waitFor();

      history.publishNextDay(cluster);
      Process follower = startFollower(cluster);
      awaitRound(follower);
      history.publishNextDay(cluster);
      awaitRound(follower);
      assertThat(
              cluster
                  .runCli("cluster", "status", "--json")
                  .requireJson()
                  .get("backup_age_seconds")
                  .isNumber())
          .isTrue();
      cluster.killAllNodes();
      follower.destroyForcibly().waitFor();
    }

    try (TestCluster restored = createCluster().create()) {
      long startTime = readBeforeRestoringBlobs(restored);
      runOnBackup(restored, "restore").requireOutput();

      long rowCount = restored.getClient().getDataset("ticks").rowCount();
      assertThat(rowCount).isGreaterThanOrEqualTo(rowCountsByTime.lowerEntry(startTime).getValue());
      String snapshotId = restored.runCli("snapshot", "seal", "ticks").requireOutput();
      assertThat(
              restored
                  .runCli("dataset", "export", "ticks", "--snapshot", snapshotId)
                  .requireOutput())
          .hasLineCount(1 + (int) rowCount);
      history.verifyAndExtend(restored);

      runOnBackup(restored, "backup").requireOutput();
    }
  }

  @Test
  void replacesOnlyABackupOfItsOwnCluster() throws IOException {
    try (TestCluster cluster = createCluster().start()) {
      history.publishNextDay(cluster);
      runOnBackup(cluster, "backup").requireOutput();
      Set<String> packKeys = bucket.listObjects("backup/blobs/").keySet();
      runOnBackup(cluster, "backup").requireOutput();
      assertThat(bucket.listObjects("backup/blobs/")).containsOnlyKeys(packKeys);
    }
    byte[] head = bucket.readObject("backup/backup.json");
    try (TestCluster other = createCluster().workers(0).start()) {
      assertThat(runOnBackup(other, "backup").stderr()).contains("another cluster");
    }
    assertThat(bucket.readObject("backup/backup.json")).isEqualTo(head);

    try (TestCluster restored = createCluster().create()) {
      assertThat(runOnBackup(restored, "restore").stderr()).contains("serves reads", "is ready");
      history.verifyAndExtend(restored);
      assertThat(bucket.listObjects("backup/readers/")).isEmpty();
    }
  }

  /**
   * Ends the restore before it has copied a blob that no read needs, and returns the backup's time.
   */
  private long readBeforeRestoringBlobs(TestCluster cluster) throws IOException {
    try (BackupBucket repository = openRepository();
        CompleteBackup backup = repository.openForRestore(() -> false)) {
      var restorer =
          new BackupRestorer(
              backup,
              cluster.getDirectory().readConfig(),
              cluster.getNode("coordinator-1").getDataDirectory());
      restorer.restoreMetadata();
      cluster.getLauncher().startNodes(cluster.getLauncher().listStorageNodes());
      cluster.getLauncher().awaitReady(cluster.getLauncher().listStorageNodes());
      Runnable reader =
          () -> {
            cluster.startNode(cluster.getNode("gateway-1"));
            history.verifyOutputs(cluster);
            throw new CancellationException();
          };
      assertThatThrownBy(() -> restorer.restoreBlobs(cluster.getContext(), reader))
          .isInstanceOf(CancellationException.class);
      return backup.getSummary().startTime();
    }
  }

  private PeriodicTask startFeed(TestCluster cluster) {
    FeedProducer producer = cluster.getClient().openProducer("ticks", "test");
    var rowCount = new AtomicLong();
    Runnable appender =
        () -> {
          var rows = new RecordBatchBuilder(FeedSeeder.SCHEMA);
          rows.addRow("A", TimeSource.SYSTEM.getWallNanos(), rowCount.incrementAndGet(), 0, false)
              .setDouble(0, rowCount.doubleValue());
          producer.appendBatch(rows.build()).join();
          rowCountsByTime.put(TimeSource.SYSTEM.getWallNanos(), rowCount.get());
        };
    appender.run();
    return PeriodicTask.startOnPlatformThread("feed", Duration.ofMillis(20), appender);
  }

  private Process startFollower(TestCluster cluster) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                "io.fenceline.cli.Main"));
    command.addAll(listArguments(cluster, "backup"));
    command.add("--follow");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("follower.log").toFile())
            .start();
    followers.add(process);
    return process;
  }

  @AfterEach
  void killFollowers() {
    followers.forEach(Process::destroyForcibly);
  }

  /** Waits for a round that starts after this call. */
  private void awaitRound(Process follower) {
    long time = TimeSource.SYSTEM.getWallNanos();
    await()
        .atMost(TIMEOUT)
        .until(() -> {
          assertThat(follower.isAlive())
              .as(Files.readString(directory.resolve("follower.log")))
              .isTrue();
          if (bucket.listObjects("backup/backup.json").isEmpty()) {
            return false;
          }
          JsonNode head = Codec.getJsonMapper().readTree(bucket.readObject("backup/backup.json"));
          return head.get("is_following").asBoolean()
              && head.at("/backup/summary/start_time").asLong() > time;
        });
  }

  private BackupBucket openRepository() throws IOException {
    return new BackupBucket(ObjectTier.openBucket(settings), directory.resolve("work"));
  }

  private CliResult runOnBackup(TestCluster cluster, String command) {
    return cluster.runCli(listArguments(cluster, command).toArray());
  }

  private List<String> listArguments(TestCluster cluster, String command) {
    return List.of(
        "cluster",
        command,
        settings.url(),
        "--backup-endpoint=" + settings.endpoint(),
        "--backup-credentials=" + settings.credentialsFile(),
        "--dir=" + cluster.getDirectory().path());
  }

  private static TestCluster.Builder createCluster() {
    return TestCluster.builder().coordinators(1).stores(2).gateShards(2).workers(1);
  }
}
