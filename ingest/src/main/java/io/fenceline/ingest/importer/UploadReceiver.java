package io.fenceline.ingest.importer;

import static io.fenceline.client.ingest.ImportApi.BLOCK_BYTE_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ImportApi.BundleEntry;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Copies the files of a request's body to scratch space, and hashes them. Not thread-safe. */
final class UploadReceiver implements AutoCloseable {
  private static final long MAX_TAIL_FIRST_BYTE_COUNT = 1L << 40;
  private static final int MAX_FILE_COUNT = 20_000;
  private static final int MAX_ENTRY_BYTE_COUNT = 8 << 10;

  /**
   * Bounds the blocks that all uploads are storing. They cannot use the workspace's permits, which
   * may all be held by tasks that wait for those blocks.
   */
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  private record Block(UploadBlock content, ContentHash hash) {}

  private final InputStream body;
  private final ScratchSpace space;
  private final TaskGroup tasks = new TaskGroup(PERMITS);
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();
  private CompletableFuture<?> backgroundTransfer = CompletableFuture.allOf();

  UploadReceiver(InputStream body, ScratchSpace space) {
    this.body = body;
    this.space = space;
  }

  /** Reads the body to its end, but a file that is sent tail first in the background. */
  List<Upload> receiveFiles(ImportRequest request) throws IOException {
    request.checkFileName();
    String name = requireNonNullElse(request.fileName(), "upload");
    Long byteCount = request.tailFirstByteCount();
    if (byteCount == null) {
      return request.bundle() ? receiveBundle() : List.of(receiveFile(name, Long.MAX_VALUE));
    }
    if (request.bundle() || byteCount < 1 || byteCount > MAX_TAIL_FIRST_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "tail_first_byte_count=%d must be in [1, %d], and excludes bundle"
              .formatted(byteCount, MAX_TAIL_FIRST_BYTE_COUNT));
    }
    List<CompletableFuture<Block>> blocks =
        Stream.generate(CompletableFuture<Block>::new)
            .limit(Math.ceilDiv(byteCount, BLOCK_BYTE_COUNT))
            .toList();
    backgroundTransfer =
        CompletableFuture.runAsync(
                () -> receiveTailFirst(byteCount, blocks),
                Thread.ofPlatform().name("upload")::start)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                blocks.forEach(block -> block.completeExceptionally(failure));
              }
            });
    return List.of(createUpload(name, byteCount, blocks));
  }

  /** Waits until the body is no longer read, and no block is being stored. */
  @Override
  public void close() {
    backgroundTransfer.handle((_, _) -> true).join();
    tasks.close();
  }

  private List<Upload> receiveBundle() throws IOException {
    List<Upload> uploads = new ArrayList<>();
    for (BundleEntry entry = readEntry(); entry != null; entry = readEntry()) {
      if (uploads.size() == MAX_FILE_COUNT) {
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED, "An import has at most %d files".formatted(MAX_FILE_COUNT));
      }
      uploads.add(receiveFile(entry.name(), entry.byteCount()));
      if (uploads.getLast().byteCount() != entry.byteCount()) {
        throw createBundleError("the body ends within " + entry.name());
      }
    }
    return uploads;
  }

  private Upload receiveFile(String name, long maxByteCount) throws IOException {
    List<CompletableFuture<Block>> blocks = new ArrayList<>();
    long byteCount = 0;
    byte[] bytes;
    do {
      bytes = readBlock(maxByteCount - byteCount);
      byteCount += bytes.length;
      if (bytes.length > 0) {
        blocks.add(new CompletableFuture<>());
        submitBlock(bytes, blocks.getLast());
      }
    } while (bytes.length == BLOCK_BYTE_COUNT);
    tasks.awaitTasks();
    return createUpload(name, byteCount, blocks);
  }

  private void receiveTailFirst(long byteCount, List<CompletableFuture<Block>> blocks) {
    try {
      long firstIndex = ImportApi.findTailOffset(byteCount) / BLOCK_BYTE_COUNT;
      for (int count = 0; count < blocks.size(); count++) {
        long index = (firstIndex + count) % blocks.size();
        long length = Math.min(BLOCK_BYTE_COUNT, byteCount - index * BLOCK_BYTE_COUNT);
        byte[] bytes = readBlock(length);
        if (bytes.length < length || (count == blocks.size() - 1 && body.read() >= 0)) {
          throw new FencelineException(
              ErrorCode.INVALID_INPUT,
              "The body's length is not tail_first_byte_count=" + byteCount);
        }
        submitBlock(bytes, blocks.get((int) index));
      }
      tasks.awaitTasks();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readBlock(long maxByteCount) throws IOException {
    if (maxByteCount < BLOCK_BYTE_COUNT) {
      return body.readNBytes((int) maxByteCount);
    }
    byte[] buffer = requireNonNullElseGet(freeBuffers.poll(), () -> new byte[BLOCK_BYTE_COUNT]);
    int length = body.readNBytes(buffer, 0, buffer.length);
    return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
  }

  private void submitBlock(byte[] bytes, CompletableFuture<Block> block) {
    if (bytes.length < BLOCK_BYTE_COUNT) {
      storeBlock(bytes, block);
    } else {
      tasks.submitTask(() -> {
        storeBlock(bytes, block);
        freeBuffers.add(bytes);
      });
    }
  }

  private void storeBlock(byte[] bytes, CompletableFuture<Block> block) {
    block.complete(new Block(new UploadBlock(space, bytes), ContentHash.of(bytes)));
  }

  private Upload createUpload(String name, long byteCount, List<CompletableFuture<Block>> blocks) {
    SourceFile.Content content =
        () -> new BlockChannel(index -> Futures.await(blocks.get(index)).content(), byteCount);
    return new Upload(
        new SourceFile(name, 0, content),
        byteCount,
        backgroundTransfer.thenApply(_ -> {
          MessageDigest digest = ContentHash.createDigest();
          blocks.forEach(block -> digest.update(block.resultNow().hash().toBytes()));
          return ContentHash.fromDigest(digest);
        }));
  }

  private @Nullable BundleEntry readEntry() throws IOException {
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
