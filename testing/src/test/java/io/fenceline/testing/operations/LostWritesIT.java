package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupWriter;
import io.fenceline.coordinator.backup.ContinuousBackup;
import io.fenceline.core.TimeSource;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What outlives a loss of acknowledged writes neither destroys them nor computes from them. */
@Timeout(400)
class LostWritesIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The lost writes take no fence token, so only the log tells the two histories apart. */
  @Test
  void rolledBackClusterReplacesOnlyBackupsWhoseWritesItHas(@TempDir Path directory)
      throws Exception {
    var older = new BackupDirectory(directory.resolve("older"));
    var newer = new BackupDirectory(directory.resolve("newer"));
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(0).gateShards(1).start();
        NodeContext context = OperatorContext.open(cluster.getDirectory())) {
      new BackupWriter(context, older).writeBackup();
      var image = DiskImage.capture(cluster, cluster.listNodes(), directory.resolve("image"));
      cluster.startAllNodes();
      writeEntries(context, "lost", 20);
      long fullTime = new BackupWriter(context, newer).writeBackup().startTime();
      var follower =
          new FutureTask<>(() -> {
            new ContinuousBackup(context, newer).followCluster();
            return true;
          });
      Thread thread = Thread.ofPlatform().start(follower);
      try {
        await().atMost(TIMEOUT).until(() -> newer.readSummary().startTime() > fullTime);

        image.restoreDisks();
        long rollbackTime = TimeSource.SYSTEM.getWallNanos();
        cluster.startAllNodes();
        writeEntries(context, "later", 100);

        assertThatThrownBy(() -> follower.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .hasMessageContaining("writes that this cluster has lost");
        assertThatThrownBy(new BackupWriter(context, newer)::writeBackup)
            .hasMessageContaining("writes that this cluster has lost");
        assertThat(newer.readSummary().startTime()).isLessThan(rollbackTime);
        new BackupWriter(context, older).writeBackup();
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  @Test
  void streamPublishesNothingBeyondTheRecoveredFrontier() {
    try (TestCluster cluster = TestCluster.builder().stores(1).workers(1).gateShards(1).start()) {
      FencelineClient client = cluster.getClient();
      FeedProducer producer = client.openProducer("ticks", "test");
      var rows = new RecordBatchBuilder(FeedSeeder.SCHEMA);
      rows.addRow("A", TimeSource.SYSTEM.getWallNanos(), 1, 0, false).setDouble(0, 1);
      producer.appendBatch(rows.build()).join();
      String flow =
          "flow mean\ninput ticks\nbar 1s\ndelay 0s\noutput bid = latest(ticks.bid, 1h)\n";
      String runId =
          client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
      NodeProcess survivor = cluster.getNode("coordinator-3");
      cluster.restartNode(survivor);
      survivor.kill();
      Instant lossTime = Instant.now();
      await().atMost(TIMEOUT).until(() -> client.readHashes(runId).tailMap(lossTime).size() >= 3);
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getLauncher().startNodes(List.of(survivor));

      Path directory = cluster.getDirectory().path();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              cluster
                  .runCli("cluster", "recover", "--dir", directory, "--accept-data-loss")
                  .requireOutput());

      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> client.getRun(runId).state() == Run.State.FAILED);
      assertThat(client.readHashes(runId).tailMap(lossTime)).isEmpty();
    }
  }

  private static void writeEntries(NodeContext context, String key, int count) {
    for (int index = 0; index < count; index++) {
      new CatalogClient(context).putEntry("test", key, new byte[1], RegistryEntry.ANY_VERSION);
    }
  }
}
