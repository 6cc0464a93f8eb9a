package io.fenceline.store.disk;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Writes small blobs in batches, one at a time: those that arrive during one fsync share the next.
 * Thread-safe.
 */
final class WriteQueue {
  private static final int MAX_QUEUED_BYTE_COUNT = 128 << 20;

  private record Write(PackAppender.Entry entry, CompletableFuture<Ack> completion) {}

  private final Executor executor;
  private final Consumer<List<PackAppender.Entry>> batchWriter;
  private List<Write> queuedWrites = new ArrayList<>();
  private long queuedByteCount;
  private boolean isWriting;

  WriteQueue(Executor executor, Consumer<List<PackAppender.Entry>> batchWriter) {
    this.executor = executor;
    this.batchWriter = batchWriter;
  }

  /** Never blocks. The future completes on the writing thread. */
  synchronized CompletableFuture<Ack> submitEntry(PackAppender.Entry entry) {
    if (queuedByteCount >= MAX_QUEUED_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "%d bytes are waiting for the disk".formatted(queuedByteCount));
    }
    if (!isWriting) {
      executor.execute(this::writeBatches);
      isWriting = true;
    }
    var write = new Write(entry, new CompletableFuture<>());
    queuedWrites.add(write);
    queuedByteCount += entry.header().byteCount();
    return write.completion();
  }

  private void writeBatches() {
    for (List<Write> writes = takeWrites(); !writes.isEmpty(); writes = takeWrites()) {
      try {
        batchWriter.accept(writes.stream().map(Write::entry).toList());
        writes.forEach(write -> write.completion().complete(Ack.INSTANCE));
      } catch (RuntimeException e) {
        writes.forEach(write -> write.completion().completeExceptionally(e));
      }
    }
  }

  private synchronized List<Write> takeWrites() {
    List<Write> writes = queuedWrites;
    queuedWrites = new ArrayList<>();
    queuedByteCount = 0;
    isWriting = !writes.isEmpty();
    return writes;
  }
}
