package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DisasterRecoveryIT {
  private final RecordedHistory history = new RecordedHistory();

  @Test
  void recoversFromOneSurvivorOnlyWhenConfirmed() throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).start()) {
      Path directory = cluster.getDirectory().path();
      var catalog = new CatalogClient(cluster.getContext());
      String token = cluster.runCli("user", "add", "bob", "--role=reader").requireOutput();
      history.publishNextDay(cluster);
      assertThat(
              cluster
                  .runCli("cluster", "recover", "--dir", directory, "--accept-data-loss")
                  .stderr())
          .contains("nothing to recover");
      NodeProcess survivor = cluster.getNode("coordinator-3");
      cluster.restartNode(survivor);
      survivor.kill();
      Lease lostLease = catalog.acquireImportLease();
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getLauncher().startNodes(List.of(survivor));

      CliResult plan =
          await()
              .atMost(Duration.ofSeconds(60))
              .until(
                  () -> cluster.runCli("cluster", "recover", "--dir", directory),
                  result -> result.stderr().contains("catalog: entries up to"));
      assertThat(plan.exitCode()).isEqualTo(1);
      assertThat(plan.stderr()).contains("is lost", "Nothing was changed");
      assertThat(cluster.readMetric(survivor, "led_group_count")).isZero();
      cluster
          .runCli("cluster", "recover", "--dir", directory, "--accept-data-loss")
          .requireOutput();

      assertThat(catalog.acquireImportLease().fenceToken()).isGreaterThan(lostLease.fenceToken());
      await().atMost(Duration.ofSeconds(30)).until(() -> !isTokenValid(cluster, token));
      assertThat(isTokenValid(cluster, cluster.runCli("user", "token", "bob").requireOutput()))
          .isTrue();
      history.verifyAndExtend(cluster);

      NodeReplacementIT.startNewNodes(cluster, new NodeCounts(5, 0, 0, 0));
      cluster.runCli("cluster", "add", "coordinator-4").requireOutput();
      cluster.runCli("cluster", "add", "coordinator-5").requireOutput();
      survivor.kill();
      history.verifyAndExtend(cluster);
    }
  }

  @Test
  void freesTheBlobsOfLostWritesOnlyOnRequest() {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).gateShards(1).start()) {
      NodeProcess survivor = cluster.getNode("coordinator-3");
      NodeProcess store = cluster.getNode("store-1");
      survivor.kill();
      cluster
          .runCli(
              "import",
              "lost",
              cluster.writeFile("rows.csv", "symbol,event_time,x\nA,2024-01-02T00:00Z,1\n"),
              "--known-delay=0s")
          .requireOutput();
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getLauncher().startNodes(List.of(survivor));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> runOnDirectory(cluster, "recover", "--accept-data-loss").requireOutput());
      cluster.restartNode(store);
      assertThat(runOnDirectory(cluster, "discard-lost-blobs").stderr())
          .contains("--accept-data-loss");
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.readMetric(store, "blob_count") > 0);

      runOnDirectory(cluster, "discard-lost-blobs", "--accept-data-loss").requireOutput();

      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> cluster.readMetric(store, "blob_count") == 0);
      history.publishNextDay(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCompactedSegmentsThatTheSurvivorStillReferences(boolean isStoreFull)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).start()) {
      for (int price = 0; price < 3; price++) {
        Path rows =
            cluster.writeFile(
                "ticks.csv", "symbol,event_time,price\nA,%s,%d\n".formatted(Instant.now(), price));
        cluster.runCli("feed", "send", "ticks", rows, "--repeats=records").requireOutput();
      }
      String snapshotId = cluster.runCli("snapshot", "seal", "ticks").requireOutput();
      Object[] export = {"dataset", "export", "ticks", "--snapshot", snapshotId};
      String expected = cluster.runCli(export).requireOutput();
      NodeProcess survivor = cluster.getNode("coordinator-3");
      cluster.restartNode(survivor);
      survivor.kill();
      cluster.runCli("dataset", "compact", "ticks").requireOutput();
      if (isStoreFull) {
        ClusterDirectory directory = cluster.getDirectory();
        directory.writeTopology(directory.readTopology().withStoreCapacity(1L));
      }
      // A restarted store has no delay for readers, so only the survivor's absence keeps the blobs.
      NodeProcess store = cluster.getNode("store-1");
      cluster.restartNode(store);
      // A deletion follows its verdict by one round of the collector.
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.readMetric(store, "staged_bytes") == 0);
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getNode("gateway-1").kill();
      cluster.getLauncher().startNodes(List.of(survivor));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> runOnDirectory(cluster, "recover", "--accept-data-loss").requireOutput());

      cluster.startNode(cluster.getNode("gateway-1"));
      assertThat(cluster.runCli(export).requireOutput()).isEqualTo(expected);
    }
  }

  @Test
  void secondRecoveryDropsDiskFromBeforeTheFirst(@TempDir Path imageDirectory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).start()) {
      NodeProcess survivor = cluster.getNode("coordinator-3");
      NodeProcess replaced = cluster.getNode("coordinator-2");
      history.publishNextDay(cluster);
      cluster.restartNode(survivor);
      cluster.restartNode(replaced);
      var image = DiskImage.capture(cluster, List.of(replaced), imageDirectory);
      cluster.wipeNode(replaced);
      cluster.getLauncher().startNodes(List.of(survivor));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> runOnDirectory(cluster, "recover", "--accept-data-loss").requireOutput());
      cluster.startNode(cluster.getNode("gateway-1"));
      cluster.startNode(replaced);
      cluster.runCli("cluster", "add", "coordinator-2").requireOutput();

      image.restoreDisks();
      cluster.getLauncher().startNodes(List.of(survivor, replaced));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(replaced.getLogFile()).content().contains("that a forced recovery lost"));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(runOnDirectory(cluster, "recover").stderr())
                  .contains("members kept: [%s]".formatted(survivor.getSpec().address())));
    }
  }

  @Test
  void restartedSoleSurvivorWaitsAlthoughItsStoreAnswers() throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(0).start()) {
      NodeProcess survivor = cluster.getNode("coordinator-3");
      List<NodeProcess> hostNodes = List.of(survivor, cluster.getNode("store-1"));
      cluster.restartNode(survivor);
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> runOnDirectory(cluster, "recover", "--accept-data-loss").requireOutput());
      cluster.getLauncher().stop();

      // A volume that is rolled back to this moment has the same files.
      Files.delete(survivor.getLogFile());
      cluster.getLauncher().startNodes(hostNodes);

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(survivor.getLogFile())
                  .content()
                  .contains("--trust-disk", "catalog is waiting"));
      assertThat(cluster.readMetric(survivor, "led_group_count")).isZero();
    }
  }

  @Test
  void reportsStoreThatWasLostWithTheCoordinators() {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(0).start()) {
      cluster.restartNode(cluster.getNode("coordinator-3"));
      Stream.of("coordinator-1", "coordinator-2", "store-1")
          .map(cluster::getNode)
          .forEach(NodeProcess::kill);

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> runOnDirectory(cluster, "recover", "--accept-data-loss").requireOutput());

      assertThat(cluster.runCli("cluster", "status").stdout())
          .containsPattern("(?i)store-1 .*down");
    }
  }

  @Test
  void restoresBackupIntoNewCluster(@TempDir Path backup) {
    try (TestCluster original =
        TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      Path directory = original.getDirectory().path();
      for (int backupCount = 0; backupCount < 2; backupCount++) {
        history.publishNextDay(original);
        original.runCli("cluster", "backup", backup, "--dir", directory).requireOutput();
      }
      assertThat(original.runCli("cluster", "restore", backup, "--dir", directory).stderr())
          .contains("already has data");
    }

    try (TestCluster restored = TestCluster.builder().workers(1).create()) {
      restored
          .runCli("cluster", "restore", backup, "--dir", restored.getDirectory().path())
          .requireOutput();
      restored.wipeNode(restored.getNode("coordinator-1"));

      history.verifyAndExtend(restored);
    }
  }

  @Test
  void ignoresDiskOfAnotherRestoreOfTheSameBackup(@TempDir Path backup, @TempDir Path oldDisk)
      throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      history.publishNextDay(original);
      runOnDirectory(original, "backup", backup).requireOutput();
    }
    try (TestCluster cluster = createSmallCluster().coordinators(3).create()) {
      NodeProcess coordinator = cluster.getNode("coordinator-3");
      runOnDirectory(cluster, "restore", backup).requireOutput();
      cluster.restartNode(coordinator);
      cluster.getLauncher().stop();
      FileUtils.copyDirectory(coordinator.getDataDirectory().toFile(), oldDisk.toFile());
      cluster.getLauncher().listNodes().forEach(cluster::wipeNode);
      runOnDirectory(cluster, "restore", backup).requireOutput();
      history.verifyAndExtend(cluster);

      cluster.wipeNode(coordinator);
      FileUtils.copyDirectory(oldDisk.toFile(), coordinator.getDataDirectory().toFile());
      cluster.getLauncher().startNodes(List.of(coordinator));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(coordinator.getLogFile())
                  .content()
                  .contains("another founding or restore"));
      history.verifyAndExtend(cluster);
    }
  }

  @Test
  void outageNamesCoordinatorOfAnotherFounding(@TempDir Path imageDirectory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(0).start()) {
      var image =
          DiskImage.capture(cluster, List.of(cluster.getNode("coordinator-3")), imageDirectory);
      cluster.listNodes().forEach(cluster::wipeNode);
      cluster.startAllNodes();
      image.restoreDisks();

      cluster.getLauncher().startNodes(cluster.listNodes(NodeRole.COORDINATOR));

      GroupClient groups = cluster.getContext().getGroupClient();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThatThrownBy(() -> groups.call(new ListNodes(null), Duration.ZERO))
                  .hasMessageContaining("different foundings or restores"));
    }
  }

  @Test
  void repeatsOnlyAnUnfinishedRestore(@TempDir Path backup) throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      history.publishNextDay(original);
      runOnDirectory(original, "backup", backup).requireOutput();
    }
    try (TestCluster restored = createSmallCluster().create()) {
      Files.move(backup.resolve("blobs"), backup.resolve("hidden"));
      assertThat(runOnDirectory(restored, "restore", backup).stderr()).contains("CORRUPT_DATA");
      assertThat(runOnDirectory(restored, "up").stderr()).contains("restore is unfinished");
      Files.move(backup.resolve("hidden"), backup.resolve("blobs"));
      assertThat(runOnDirectory(restored, "backup", backup).stderr())
          .contains("restore is unfinished");
      runOnDirectory(restored, "restore", backup).requireOutput();
      history.verifyAndExtend(restored);

      assertThat(runOnDirectory(restored, "restore", backup).stderr()).contains("already has data");
    }
  }

  @Test
  void refusesToRestoreWhileABackupIsBeingWritten(@TempDir Path backup) throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      runOnDirectory(original, "backup", backup).requireOutput();
    }
    try (TestCluster restored = createSmallCluster().create();
        FileChannel writerLock =
            FileChannel.open(backup.resolve("backup.lock"), StandardOpenOption.WRITE)) {
      writerLock.lock();

      assertThat(runOnDirectory(restored, "restore", backup).stderr()).contains("is being written");

      assertThat(restored.getNode("coordinator-1").getDataDirectory()).doesNotExist();
    }
  }

  @Test
  void replacesOnlyBackupOfItsOwnHistory(@TempDir Path backup) throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      history.publishNextDay(original);
      runOnDirectory(original, "backup", backup).requireOutput();
    }
    String summary = Files.readString(backup.resolve("backup.json"));
    try (TestCluster other = createSmallCluster().start()) {
      var otherHistory = new RecordedHistory();
      otherHistory.publishNextDay(other);
      otherHistory.publishNextDay(other);

      assertThat(runOnDirectory(other, "backup", backup).stderr()).contains("another cluster");
      assertThat(backup.resolve("backup.json")).hasContent(summary);
    }
    try (TestCluster restored = createSmallCluster().create()) {
      runOnDirectory(restored, "restore", backup).requireOutput();
      history.verifyAndExtend(restored);

      runOnDirectory(restored, "backup", backup).requireOutput();
    }
  }

  @Test
  void replacesOlderBackupButNotNewerOneWhateverTheirStartTimes(
      @TempDir Path older, @TempDir Path source, @TempDir Path newer) throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      runOnDirectory(original, "backup", older).requireOutput();
      original.runCli("user", "add", "alice", "--role=reader").requireOutput();
      runOnDirectory(original, "backup", source).requireOutput();
      original.runCli("user", "add", "bob", "--role=reader").requireOutput();
      runOnDirectory(original, "backup", newer).requireOutput();
    }
    shiftStartTime(newer, Duration.ofHours(-1));
    try (TestCluster restored = createSmallCluster().create()) {
      runOnDirectory(restored, "restore", source).requireOutput();

      assertThat(runOnDirectory(restored, "backup", newer).stderr()).contains("has lost");
      runOnDirectory(restored, "backup", older).requireOutput();
      runOnDirectory(restored, "backup", older).requireOutput();
    }
  }

  /** Rewrites {@code backup} as if its host's clock had been wrong by {@code offset}. */
  private static void shiftStartTime(Path backup, Duration offset) throws IOException {
    long startTime = new BackupDirectory(backup).readSummary().startTime();
    String oldText = Long.toString(startTime);
    String newText = Long.toString(startTime + offset.toNanos());
    Path summary = backup.resolve("backup.json");
    Files.writeString(summary, Files.readString(summary).replace(oldText, newText));
    try (Stream<Path> checkpoints = Files.list(backup.resolve("state"))) {
      for (Path checkpoint : checkpoints.toList()) {
        String name = checkpoint.getFileName().toString();
        Files.move(checkpoint, checkpoint.resolveSibling(name.replace(oldText, newText)));
      }
    }
  }

  @Test
  void continuesRestoreFromItsOwnLaterBackup(@TempDir Path backup, @TempDir Path otherBackup)
      throws IOException {
    try (TestCluster original = createSmallCluster().start()) {
      history.publishNextDay(original);
      runOnDirectory(original, "backup", backup).requireOutput();
    }
    long sourceTime = new BackupDirectory(backup).readSummary().startTime();
    try (TestCluster other = createSmallCluster().create()) {
      runOnDirectory(other, "restore", backup).requireOutput();
      runOnDirectory(other, "backup", otherBackup).requireOutput();
    }
    try (TestCluster restored = createSmallCluster().create()) {
      runOnDirectory(restored, "restore", backup).requireOutput();
      runOnDirectory(restored, "backup", backup).requireOutput();
      // Recreates the state of a restore that was interrupted before its blobs.
      restored.killAllNodes();
      restored.wipeNode(restored.getNode("store-1"));
      Files.createFile(
          restored.getNode("coordinator-1").getDataDirectory().resolve("restoring-" + sourceTime));

      assertThat(runOnDirectory(restored, "restore", otherBackup).stderr())
          .contains("another restore");
      runOnDirectory(restored, "restore", backup).requireOutput();

      history.verifyAndExtend(restored);
    }
  }

  /** A store of release 0.4.0 has no history files. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesRefuseCoordinatorsThatStartedWithoutTheirData(
      boolean hasHistoryFiles, @TempDir Path volume) throws IOException {
    try (TestCluster cluster = createSmallCluster().start()) {
      history.publishNextDay(cluster);
      cluster.killAllNodes();
      NodeProcess coordinator = cluster.getNode("coordinator-1");
      if (!hasHistoryFiles) {
        FileUtils.listFiles(
                cluster.getNode("store-1").getDataDirectory().toFile(),
                new String[] {"history"},
                false)
            .forEach(FileUtils::deleteQuietly);
      }
      FileUtils.copyDirectory(coordinator.getDataDirectory().toFile(), volume.toFile());
      cluster.wipeNode(coordinator);

      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("another history");

      cluster.killAllNodes();
      cluster.wipeNode(coordinator);
      FileUtils.copyDirectory(volume.toFile(), coordinator.getDataDirectory().toFile());
      cluster.startAllNodes();
      history.verifyAndExtend(cluster);
    }
  }

  private static TestCluster.Builder createSmallCluster() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1);
  }

  private static CliResult runOnDirectory(TestCluster cluster, Object... arguments) {
    return cluster.runCli(
        Stream.concat(
                Stream.concat(Stream.of("cluster"), Stream.of(arguments)),
                Stream.of("--dir", cluster.getDirectory().path()))
            .toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreVoidsTokensUnlessTheOperatorKeepsThem(boolean keepsTokens, @TempDir Path backup) {
    TestCluster.Builder builder = createSmallCluster();
    String token;
    try (TestCluster original = builder.start()) {
      token = original.runCli("user", "add", "bob", "--role=reader").requireOutput();
      original
          .runCli("cluster", "backup", backup, "--dir", original.getDirectory().path())
          .requireOutput();
    }

    try (TestCluster restored = builder.create()) {
      restored
          .runCli(
              "cluster",
              "restore",
              backup,
              "--dir",
              restored.getDirectory().path(),
              "--keep-tokens=" + keepsTokens)
          .requireOutput();

      assertThat(isTokenValid(restored, token)).isEqualTo(keepsTokens);
      assertThat(isTokenValid(restored, restored.runCli("user", "token", "bob").requireOutput()))
          .isTrue();
    }
  }

  static boolean isTokenValid(TestCluster cluster, String token) {
    ClientConfig admin = ClientConfig.read(cluster.getDirectory().getClientConfigFile());
    try {
      var _ = new FencelineClient(admin.withToken(token)).listDatasets();
      return true;
    } catch (FencelineException e) {
      assertThat(e.getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
      return false;
    }
  }
}
