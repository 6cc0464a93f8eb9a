package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.admin.AdminProtocol.DeleteExport;
import io.fenceline.protocol.admin.AdminProtocol.ExportState;
import io.fenceline.protocol.admin.AdminProtocol.ReadExport;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class IncrementalBackupIT {
  /** {@code DeadBlobQueue} deletes a blob only once that index has reached its retirement. */
  @Test
  void holdKeepsTheReplicatedIndexUntilItsExportIsDeleted() {
    try (TestCluster cluster =
        TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(0).start()) {
      NodeContext context = cluster.getContext();
      Supplier<GroupStatus> status =
          () -> context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG));
      StateExport export = context.getGroupClient().call(new ExportState(GroupId.CATALOG, true));
      long exportedIndex = status.get().committedIndex();
      cluster.runCli("user", "add", "alice", "--role=reader").requireOutput();

      assertThat(status.get().committedIndex()).isGreaterThan(exportedIndex);
      await()
          .during(Duration.ofSeconds(2))
          .until(() -> status.get().replicatedIndex() <= exportedIndex);

      context
          .getTransport()
          .call(export.address(), new DeleteExport(GroupId.CATALOG, export.exportId()));
      await().until(() -> status.get().replicatedIndex() > exportedIndex);
    }
  }

  @Test
  void exportStaysReadableBesideAnotherBackups() {
    try (TestCluster cluster = createCluster().workers(0).withoutFaults().start()) {
      NodeContext context = cluster.getContext();
      StateExport first = context.getGroupClient().call(new ExportState(GroupId.CATALOG, false));

      context.getGroupClient().call(new ExportState(GroupId.CATALOG, false));

      var request = new ReadExport(GroupId.CATALOG, first.exportId(), "CURRENT", 0);
      assertThat(context.getTransport().call(first.address(), request).getByteCount()).isPositive();
    }
  }

  @Test
  void repeatSharesTablesAndReplacesDamagedOnes(@TempDir Path backup) throws IOException {
    var history = new RecordedHistory();
    try (TestCluster cluster = createCluster().start()) {
      history.publishNextDay(cluster);
      // A small state would be merged into one new table after each checkpoint.
      new FeedSeeder(TimeSource.SYSTEM.getWallNanos(), 12_000, Times.SECOND, Times.HOUR)
          .importSegments(cluster.getContext(), "seeded");
      Runnable command =
          () ->
              cluster
                  .runCli("cluster", "backup", backup, "--dir", cluster.getDirectory().path())
                  .requireOutput();
      command.run();
      Object firstKey =
          Files.readAttributes(findLargestTable(backup), BasicFileAttributes.class).fileKey();
      List<Path> packs = RaftDirectory.listFiles(backup.resolve("blobs"));

      command.run();
      Path table = findLargestTable(backup);
      assertThat(Files.readAttributes(table, BasicFileAttributes.class).fileKey())
          .isEqualTo(firstKey);
      assertThat(RaftDirectory.listFiles(backup.resolve("blobs"))).isEqualTo(packs);

      for (Path file : List.of(table, packs.getFirst())) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.allocate(64), 100);
        }
      }
      command.run();
    }

    try (TestCluster restored = createCluster().create()) {
      restored
          .runCli("cluster", "restore", backup, "--dir", restored.getDirectory().path())
          .requireOutput();
      history.verifyAndExtend(restored);
    }
  }

  private static Path findLargestTable(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup.resolve("state"))) {
      return files
          .filter(file -> file.toString().endsWith(".sst"))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static TestCluster.Builder createCluster() {
    return TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(1);
  }
}
