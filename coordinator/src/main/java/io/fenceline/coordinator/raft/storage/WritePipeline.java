package io.fenceline.coordinator.raft.storage;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a store's writes off the thread that applies the log. One batch fills while the previous
 * one is written in the background, so writes reach the database in order. Not thread-safe.
 */
final class WritePipeline {
  private static final int BATCH_KEY_COUNT = 256;
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("state-writer").factory());

  /** The last write of one key. A null {@code value} deletes it. */
  record Write(byte[] key, byte @Nullable [] value) {}

  private final Consumer<Collection<Write>> writer;
  private Map<ByteBuffer, Write> openBatch = new HashMap<>();
  private Map<ByteBuffer, Write> submittedBatch = Map.of();
  private CompletableFuture<?> submittedWrite = CompletableFuture.completedFuture(true);

  WritePipeline(Consumer<Collection<Write>> writer) {
    this.writer = writer;
  }

  /** Returns the key's last write, or null if the database is known to have it. */
  @Nullable Write findWrite(byte[] key) {
    ByteBuffer wrappedKey = ByteBuffer.wrap(key);
    Write write = openBatch.get(wrappedKey);
    return write != null ? write : submittedBatch.get(wrappedKey);
  }

  void addWrite(byte[] key, byte @Nullable [] value) {
    openBatch.put(ByteBuffer.wrap(key), new Write(key, value));
    if (openBatch.size() >= BATCH_KEY_COUNT) {
      submittedWrite.join();
      Map<ByteBuffer, Write> batch = openBatch;
      submittedBatch = batch;
      openBatch = HashMap.newHashMap(BATCH_KEY_COUNT);
      submittedWrite = CompletableFuture.runAsync(() -> writer.accept(batch.values()), EXECUTOR);
    }
  }

  /** Returns once the database has every write. After a failed batch, every call throws. */
  void drainWrites() {
    submittedWrite.join();
    submittedBatch = Map.of();
    if (!openBatch.isEmpty()) {
      writer.accept(openBatch.values());
      openBatch.clear();
    }
  }

  /** Waits for the background write, whatever its outcome, so that the database can be closed. */
  void awaitIdle() {
    submittedWrite.handle((_, _) -> true).join();
  }
}
