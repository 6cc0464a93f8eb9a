package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.DeleteExport;
import io.fenceline.protocol.admin.AdminProtocol.ExportState;
import io.fenceline.protocol.admin.AdminProtocol.ReadExport;
import io.fenceline.protocol.admin.AdminProtocol.RenewBlobHold;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One group's exported state. While it is open with {@code holdsBlobs}, stores keep the blobs that
 * the group retires after the export.
 */
final class CheckpointDownload implements AutoCloseable {
  /** The end of a table has its properties, which include a unique id. */
  static final int TABLE_END_BYTE_COUNT = 64 << 10;

  private final Transport transport;
  private final StateExport export;
  private final @Nullable PeriodicTask renewals;

  CheckpointDownload(NodeContext context, GroupId groupId, boolean holdsBlobs) {
    transport = context.getTransport();
    export = context.getGroupClient().call(new ExportState(groupId, holdsBlobs));
    var renewal = new RenewBlobHold(groupId, export.exportId());
    renewals =
        holdsBlobs
            ? PeriodicTask.start(
                "blob-hold",
                RenewBlobHold.DURATION.dividedBy(4),
                () -> transport.call(export.address(), renewal))
            : null;
  }

  StateExport getExport() {
    return export;
  }

  /** Writes the new directory {@code checkpoint}. It shares equal tables with {@code earlier}. */
  void downloadFiles(Path checkpoint, @Nullable Path earlier) throws IOException {
    Files.createDirectories(checkpoint);
    for (String fileName : export.fileNames()) {
      Path name = Path.of(fileName).getFileName();
      Path file = checkpoint.resolve(name);
      if (earlier != null && isSameTable(fileName, earlier.resolve(name))) {
        linkOrCopy(earlier.resolve(name), file);
      } else {
        downloadFile(fileName, file);
      }
      DurableFiles.syncPath(file);
    }
    DurableFiles.syncPath(checkpoint);
  }

  /** If this request is lost, the hold expires, and the next export deletes the files. */
  @Override
  public void close() {
    if (renewals != null) {
      renewals.close();
    }
    transport
        .send(export.address(), new DeleteExport(export.groupId(), export.exportId()))
        .exceptionally(_ -> Ack.INSTANCE)
        .join();
  }

  private boolean isSameTable(String fileName, Path file) throws IOException {
    if (!fileName.endsWith(".sst") || !Files.exists(file)) {
      return false;
    }
    long offset = Math.max(0, Files.size(file) - TABLE_END_BYTE_COUNT);
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      byte[] end = input.readAllBytes();
      return end.length > 0 && Arrays.equals(end, readChunk(fileName, offset).getBytes());
    }
  }

  private static void linkOrCopy(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (UnsupportedOperationException | FileSystemException _) {
      Files.copy(source, target);
    }
  }

  private void downloadFile(String fileName, Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      Payload chunk;
      do {
        chunk = readChunk(fileName, Files.size(file));
        chunk.writeTo(output);
      } while (chunk.getByteCount() > 0);
    }
  }

  private Payload readChunk(String fileName, long offset) {
    return transport.call(
        export.address(), new ReadExport(export.groupId(), export.exportId(), fileName, offset));
  }
}
