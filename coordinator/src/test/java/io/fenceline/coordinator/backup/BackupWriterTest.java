package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.protocol.admin.AdminProtocol.ExportState;
import io.fenceline.protocol.admin.AdminProtocol.ReadExport;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import io.fenceline.protocol.admin.LogOffset;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.cluster.RequestStamp;
import io.fenceline.raft.GetLogCutoffs;
import io.fenceline.raft.state.LogCutoffs;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RequestRouter;
import io.fenceline.transport.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
  @Test
  void requestsNewCheckpointIfItsCoordinatorDiesDuringTheDownload(@TempDir Path directory) {
    try (NodeContext context = openCoordinator(directory)) {
      RequestRouter router = context.getRouter();
      var history = new GroupHistory(List.of(1L), List.of(1L), List.of());
      var hasExported = new AtomicBoolean();
      router.register(
          GetLeadership.class,
          _ ->
              new Leadership(
                  context.getConfig().listGroupIds(), List.of(), Map.of(), List.of(), List.of()));
      router.register(
          GetGroupStatus.class, _ -> new GroupStatus(history, 1, 1, 1, 1, 0, List.of()));
      router.register(
          ReadRequestFence.class, _ -> new ReadRequestFence.Reply(1, 2, new RequestStamp(0, 0)));
      router.register(
          ReadExport.class,
          _ -> {
            throw new FencelineException(ErrorCode.UNAVAILABLE, "The connection was closed");
          });
      router.register(
          ExportState.class,
          request -> {
            if (hasExported.getAndSet(true)) {
              throw new FencelineException(
                  ErrorCode.INVALID_STATE, "Received a second ExportState");
            }
            return new StateExport(
                request.groupId(),
                context.getNodeInfo().address(),
                1,
                List.of("CURRENT"),
                new LogOffset(1, 0));
          });

      assertThatThrownBy(
              new BackupWriter(context, new BackupDirectory(directory.resolve("backup")))
                  ::writeBackup)
          .hasMessageContaining("Received a second ExportState");
    }
  }

  @Test
  void keepsBackupFromBeforeAnEpochWithoutCutoff(@TempDir Path directory) throws IOException {
    var backup = new BackupDirectory(directory);
    var backupHistory = new GroupHistory(List.of(), List.of(1L), List.of());
    Files.createFile(backup.getLockFile());
    Files.writeString(
        backup.getSummaryFile(),
        Codec.toJson(new BackupSummary(1, 5, 1, 0, 0, backupHistory, null, 0)));
    try (NodeContext context = openCoordinator(directory)) {
      RequestRouter router = context.getRouter();
      var history = new GroupHistory(List.of(20L), List.of(1L, 10L), List.of(10L));
      router.register(
          GetLeadership.class,
          _ ->
              new Leadership(
                  context.getConfig().listGroupIds(), List.of(), Map.of(), List.of(), List.of()));
      router.register(
          GetGroupStatus.class, _ -> new GroupStatus(history, 1, 1, 1, 1, 0, List.of()));
      router.register(GetLogCutoffs.class, _ -> new LogCutoffs(List.of()));

      assertThatThrownBy(new BackupWriter(context, backup)::writeBackup)
          .hasMessageContaining("Back up into another directory");
    }
  }

  private static NodeContext openCoordinator(Path directory) {
    var nodeId = new NodeId("coordinator");
    var credentials =
        new NodeCredentials(nodeId, new ClusterSecret(ClusterSecret.generateText()), 1, null);
    RpcServer server = RpcServer.start(new Address("localhost", 0), credentials);
    var address = new Address("localhost", server.getPort());
    return new NodeContext(
        new ClusterConfig(
            ClusterConfig.FORMAT_VERSION,
            List.of(new ClusterConfig.Coordinator(nodeId, address)),
            1,
            1),
        NodeInfo.create(nodeId, NodeRole.COORDINATOR, address, "host", directory),
        credentials,
        server,
        TimeSource.SYSTEM);
  }
}
