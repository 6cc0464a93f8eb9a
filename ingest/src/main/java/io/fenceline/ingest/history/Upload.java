package io.fenceline.ingest.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ImportApi.BundleEntry;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A received file in a temporary directory.
 *
 * @param contentHash the SHA-256 of the SHA-256s of its 4 MiB blocks, which hash in parallel. The
 *     catalog stores it to recognize a file, so the definition must not change
 */
record Upload(SourceFile file, ContentHash contentHash) {
  private static final int BLOCK_BYTE_COUNT = 4 << 20;
  private static final int MAX_FILE_COUNT = 20_000;
  private static final int MAX_ENTRY_BYTE_COUNT = 8 << 10;

  /** Reads {@code body} to its end. */
  static List<Upload> receiveFiles(
      ImportRequest request, InputStream body, Path directory, TaskGroup tasks) throws IOException {
    if (!request.bundle()) {
      Path path = directory.resolve("upload");
      String name = requireNonNullElse(request.fileName(), "upload");
      return List.of(receiveFile(new BundleEntry(name, Long.MAX_VALUE), body, path, tasks));
    }
    List<Upload> uploads = new ArrayList<>();
    for (BundleEntry entry = readEntry(body); entry != null; entry = readEntry(body)) {
      if (uploads.size() == MAX_FILE_COUNT) {
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED, "An import has at most %d files".formatted(MAX_FILE_COUNT));
      }
      Path path = directory.resolve("upload-" + uploads.size());
      uploads.add(receiveFile(entry, body, path, tasks));
      if (Files.size(path) != entry.byteCount()) {
        throw createBundleError("the body ends within " + entry.name());
      }
    }
    return uploads;
  }

  private static Upload receiveFile(BundleEntry entry, InputStream body, Path path, TaskGroup tasks)
      throws IOException {
    Files.createFile(path);
    Map<Long, ContentHash> hashesByOffset = new ConcurrentSkipListMap<>();
    long byteCount = 0;
    while (byteCount < entry.byteCount()) {
      long offset = byteCount;
      byte[] block = new byte[(int) Math.min(BLOCK_BYTE_COUNT, entry.byteCount() - offset)];
      int length = body.readNBytes(block, 0, block.length);
      if (length == 0) {
        break;
      }
      tasks.submitTask(() -> {
        Workspace.writeBytes(path, offset, ByteBuffer.wrap(block, 0, length));
        hashesByOffset.put(offset, ContentHash.of(block, 0, length));
      });
      byteCount += length;
    }
    tasks.awaitTasks();
    MessageDigest digest = ContentHash.createDigest();
    hashesByOffset.values().forEach(hash -> digest.update(hash.toBytes()));
    return new Upload(SourceFile.of(entry.name(), path), ContentHash.fromDigest(digest));
  }

  private static @Nullable BundleEntry readEntry(InputStream body) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = body.read(); next != '\n'; next = body.read()) {
      if (next < 0 && line.size() == 0) {
        return null;
      }
      if (next < 0 || line.size() == MAX_ENTRY_BYTE_COUNT) {
        throw createBundleError("an entry has no line end");
      }
      line.write(next);
    }
    try {
      BundleEntry entry = Codec.fromJson(line.toString(UTF_8), BundleEntry.class);
      if (entry == null || entry.name() == null || entry.byteCount() < 0) {
        throw createBundleError("an entry needs a name and a non-negative byte_count");
      }
      return entry;
    } catch (JacksonException e) {
      throw createBundleError(e.getOriginalMessage());
    }
  }

  private static FencelineException createBundleError(String reason) {
    return new FencelineException(ErrorCode.INVALID_INPUT, "Invalid bundle: " + reason);
  }
}
