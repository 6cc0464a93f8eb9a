package io.fenceline.raft.storage;

import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a store's writes and checkpoints off the thread that applies the log. One batch fills while
 * the previous one is written in the background, so writes reach the database in order. Reads see
 * both batches, and a write waits only if the open batch is full. Not thread-safe.
 */
final class WritePipeline {
  private static final int MIN_BATCH_KEY_COUNT = 512;
  private static final long MAX_BATCH_BYTE_COUNT = 16 << 20;
  private static final int HEAP_BYTES_PER_KEY = 100;
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("state-writer").factory());

  /** The last write of one key. A null {@code value} deletes it. */
  record Write(byte[] key, byte @Nullable [] value) {}

  private final Consumer<Collection<Write>> writer;
  private NavigableMap<byte[], Write> openBatch = createBatch();
  private NavigableMap<byte[], Write> submittedBatch = createBatch();
  private long openByteCount;
  private CompletableFuture<?> backgroundWork = CompletableFuture.completedFuture(true);

  WritePipeline(Consumer<Collection<Write>> writer) {
    this.writer = writer;
  }

  /** Returns the key's last write, or null if the database is known to have it. */
  @Nullable Write findWrite(byte[] key) {
    Write write = openBatch.get(key);
    return write != null ? write : submittedBatch.get(key);
  }

  /**
   * Applies both batches to {@code storedEntries}, which are those in [{@code fromKey}, {@code
   * toKey}).
   */
  EntryCursor applyWrites(EntryCursor storedEntries, byte[] fromKey, byte[] toKey) {
    return new OverlayCursor(
        openBatch.subMap(fromKey, toKey).values(),
        new OverlayCursor(submittedBatch.subMap(fromKey, toKey).values(), storedEntries));
  }

  /** After a failure in the background, the next submission of a batch throws. */
  void addWrite(byte[] key, byte @Nullable [] value) {
    openBatch.put(key, new Write(key, value));
    openByteCount += HEAP_BYTES_PER_KEY + key.length + (value == null ? 0 : value.length);
    if (openByteCount >= MAX_BATCH_BYTE_COUNT
        || (openBatch.size() >= MIN_BATCH_KEY_COUNT && backgroundWork.isDone())) {
      submitBatch();
    }
  }

  /** Runs {@code action} in the background, while the database has exactly the earlier writes. */
  CompletableFuture<?> runAfterWrites(Runnable action) {
    submitBatch();
    backgroundWork = backgroundWork.thenRunAsync(action, EXECUTOR);
    return backgroundWork;
  }

  /** Waits for the background work, whatever its outcome, so that the database can be closed. */
  void awaitIdle() {
    backgroundWork.handle((_, _) -> true).join();
  }

  private void submitBatch() {
    backgroundWork.join();
    Collection<Write> writes = openBatch.values();
    submittedBatch = openBatch;
    openBatch = createBatch();
    openByteCount = 0;
    backgroundWork = CompletableFuture.runAsync(() -> writer.accept(writes), EXECUTOR);
  }

  private static NavigableMap<byte[], Write> createBatch() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
