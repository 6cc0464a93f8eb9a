package io.fenceline.coordinator.admin;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.admin.AdminProtocol.DeleteExport;
import io.fenceline.protocol.admin.AdminProtocol.ExportState;
import io.fenceline.protocol.admin.AdminProtocol.ReadExport;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import io.fenceline.protocol.admin.LogOffset;
import io.fenceline.raft.RaftGroup;
import io.fenceline.raft.RaftHost;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Serves checkpoints of the groups' state, and their logs, to a backup. Thread-safe. */
public final class StateExports {
  private static final int CHUNK_BYTE_COUNT = 4 << 20;

  /** The next export deletes a checkpoint that nobody has read for this long. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Stores delete no blob that an entry after {@code logIndex} has retired. */
  private record BlobHold(long logIndex, long renewalNanos) {}

  private record HoldKey(GroupId groupId, long exportId) {}

  private final Map<HoldKey, BlobHold> holds = new ConcurrentHashMap<>();
  private final Map<Path, Long> readNanosByCheckpoint = new ConcurrentHashMap<>();
  private final RaftHost host;
  private final Address address;

  private StateExports(RaftHost host, Address address) {
    this.host = host;
    this.address = address;
  }

  public static StateExports registerRoutes(NodeContext context, RaftHost host) {
    var exports = new StateExports(host, context.getNodeInfo().address());
    Executor executor = task -> Thread.ofPlatform().daemon().name("state-export").start(task);
    context.getRouter().register(ExportState.class, executor, exports::exportState);
    context.getRouter().register(ReadExport.class, executor, exports::readExport);
    context.getRouter().register(DeleteExport.class, executor, exports::deleteExport);
    context.getRouter().register(AdminProtocol.RenewBlobHold.class, exports::renewHold);
    context.getRouter().register(AdminProtocol.ReadLog.class, exports::readLog);
    return exports;
  }

  /** Returns the log index up to which stores may delete the blobs that a group has retired. */
  long getHeldIndex(GroupId groupId) {
    holds
        .values()
        .removeIf(hold ->
            System.nanoTime() - hold.renewalNanos > AdminProtocol.RenewBlobHold.DURATION.toNanos());
    return holds.entrySet().stream()
        .filter(each -> each.getKey().groupId.equals(groupId))
        .mapToLong(each -> each.getValue().logIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private AdminProtocol.LogPage readLog(AdminProtocol.ReadLog request) {
    RaftGroup<?, ?> group = host.getGroup(request.groupId());
    // This read confirms the leadership, and that the committed index is current.
    Futures.await(group.read((_, now) -> now));
    holds.put(
        new HoldKey(request.groupId(), request.holdId()),
        new BlobHold(request.heldIndex(), System.nanoTime()));
    return group.getMember().readCommittedEntries(request.fromIndex(), CHUNK_BYTE_COUNT);
  }

  private Ack renewHold(AdminProtocol.RenewBlobHold request) {
    holds.computeIfPresent(
        new HoldKey(request.groupId(), request.exportId()),
        (_, hold) -> new BlobHold(hold.logIndex, System.nanoTime()));
    return Ack.INSTANCE;
  }

  private synchronized StateExport exportState(ExportState request) {
    GroupId groupId = request.groupId();
    RaftGroup<?, ?> group = host.getGroup(groupId);
    // The read waits until this index is applied, so the checkpoint has it.
    long logIndex = group.getMember().getCommittedIndex();
    long exportId = Futures.await(group.read((_, now) -> now.wallNanos()));
    if (request.holdsBlobs()) {
      holds.put(new HoldKey(groupId, exportId), new BlobHold(logIndex, System.nanoTime()));
    }
    Path parent = host.getDirectory().getExportDirectory(groupId);
    try {
      Files.createDirectories(parent);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    deleteIdleCheckpoints(parent);
    Path checkpoint = getCheckpoint(groupId, exportId);
    // A clock that is behind the log gives two exports one id.
    Directories.deleteRecursively(checkpoint);
    LogOffset logEnd = group.createCheckpoint(checkpoint);
    readNanosByCheckpoint.put(checkpoint, System.nanoTime());
    return new StateExport(groupId, address, exportId, listFileNames(checkpoint), logEnd);
  }

  private void deleteIdleCheckpoints(Path parent) {
    readNanosByCheckpoint
        .values()
        .removeIf(readNanos -> System.nanoTime() - readNanos > IDLE_TIMEOUT.toNanos());
    RaftDirectory.listFiles(parent).stream()
        .filter(checkpoint -> !readNanosByCheckpoint.containsKey(checkpoint))
        .forEach(Directories::deleteRecursively);
  }

  private Payload readExport(ReadExport request) {
    Path checkpoint = getCheckpoint(request.groupId(), request.exportId());
    if (!Files.exists(checkpoint) || !listFileNames(checkpoint).contains(request.fileName())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The checkpoint of %s has no file '%s'; another backup may have replaced it"
              .formatted(request.groupId(), request.fileName()));
    }
    readNanosByCheckpoint.replace(checkpoint, System.nanoTime());
    try (InputStream input = Files.newInputStream(checkpoint.resolve(request.fileName()))) {
      input.skipNBytes(
          Math.min(request.offset(), Files.size(checkpoint.resolve(request.fileName()))));
      return Payload.of(input.readNBytes(CHUNK_BYTE_COUNT));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Ack deleteExport(DeleteExport request) {
    holds.remove(new HoldKey(request.groupId(), request.exportId()));
    Directories.deleteRecursively(getCheckpoint(request.groupId(), request.exportId()));
    return Ack.INSTANCE;
  }

  private Path getCheckpoint(GroupId groupId, long exportId) {
    return host.getDirectory().getExportDirectory(groupId).resolve(Long.toString(exportId));
  }

  private static List<String> listFileNames(Path checkpoint) {
    return RaftDirectory.listFiles(checkpoint).stream()
        .map(file -> file.getFileName().toString())
        .toList();
  }
}
