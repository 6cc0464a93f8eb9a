package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupWriter;
import io.fenceline.coordinator.backup.ContinuousBackup;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ContinuousBackupIT {
  /** The feed's batches are compacted and the stream's windows rolled up, which retires blobs. */
  @Test
  void restoreHasAllThatWasAcknowledgedBeforeTheLastRound(@TempDir Path directory)
      throws Exception {
    var backup = new BackupDirectory(directory);
    var history = new RecordedHistory();
    NavigableMap<Long, Long> rowCountsByTime = new ConcurrentSkipListMap<>();
    String streamId;
    SortedMap<Instant, ContentHash> hashes;
    try (TestCluster cluster =
            TestCluster.builder().coordinators(3).stores(1).gateShards(2).workers(1).start();
        NodeContext context = OperatorContext.open(cluster.getDirectory())) {
      FencelineClient client = cluster.getClient();
      new BackupWriter(context, backup).writeBackup();
      FeedProducer producer = client.openProducer("ticks", "test");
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
      String flow =
          "flow last\ninput ticks\nbar 50ms\ndelay 0s\noutput bid = latest(ticks.bid, 1h)\n";
      streamId = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
      var follower =
          new FutureTask<>(() -> {
            new ContinuousBackup(context, backup).followCluster();
            return true;
          });
      try (var _ = PeriodicTask.startOnPlatformThread("feed", Duration.ofMillis(10), appender)) {
        Thread thread = Thread.ofPlatform().start(follower);
        awaitRound(backup, follower);
        cluster.restartNode(cluster.awaitLeader(GroupId.CATALOG));
        history.publishNextDay(cluster);
        var gate = new GateClient(context);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() ->
                gate.streamPublications(client.getRun(streamId).flowId(), WindowRange.ALL)
                    .anyMatch(Publication::isRollUp));
        hashes = client.readHashes(streamId);
        awaitRound(backup, follower);
        assertThat(
                new CatalogClient(context)
                    .findEntry(BackupState.NAMESPACE, BackupState.KEY)
                    .orElseThrow()
                    .decodeValue(BackupState.class)
                    .isContinuous())
            .isTrue();
        thread.interrupt();
        thread.join();
        cluster.killAllNodes();
      }
    }

    long startTime = backup.readSummary().startTime();
    try (TestCluster restored =
        TestCluster.builder().coordinators(1).stores(1).gateShards(2).workers(1).create()) {
      restored
          .runCli("cluster", "restore", directory, "--dir", restored.getDirectory().path())
          .requireOutput();
      long rowCount = restored.getClient().getDataset("ticks").rowCount();
      assertThat(rowCount).isGreaterThanOrEqualTo(rowCountsByTime.lowerEntry(startTime).getValue());
      assertThat(restored.getClient().readHashes(streamId)).containsAllEntriesOf(hashes);
      restored.runCli("results", "verify", streamId, "--to", hashes.lastKey()).requireOutput();
      history.verifyAndExtend(restored);
    }
  }

  private static void awaitRound(BackupDirectory backup, Future<?> follower) {
    long time = TimeSource.SYSTEM.getWallNanos();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            follower.isDone() ? follower.get() == null : backup.readSummary().startTime() > time);
  }
}
