package io.fenceline.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Gathers the items that threads submit at about the same time, so that they can share requests.
 * The first thread of each batch waits for the others, and then processes all. Thread-safe.
 */
public final class Batcher<K, T> {
  private static final class Batch<T> {
    final List<T> items = new ArrayList<>();
    final CountDownLatch closure = new CountDownLatch(1);
    volatile long lastItemNanos;
  }

  private final Duration maxGap;
  private final Duration maxDelay;
  private final Map<K, Batch<T>> openBatches = new HashMap<>();

  /** A batch closes {@code maxDelay} after its first item, unless it is full earlier. */
  public Batcher(Duration maxDelay) {
    this(maxDelay, maxDelay);
  }

  /** A batch also closes once {@code maxGap} has passed since its last item. */
  public Batcher(Duration maxGap, Duration maxDelay) {
    this.maxGap = maxGap;
    this.maxDelay = maxDelay;
  }

  /**
   * Adds {@code item} to the open batch of {@code key}. For a batch's first item, blocks until the
   * batch closes and returns it. For any other, returns an empty list at once.
   */
  public List<T> joinBatch(K key, T item, Predicate<List<T>> isFull) {
    Batch<T> batch;
    synchronized (this) {
      batch = openBatches.computeIfAbsent(key, _ -> new Batch<>());
      batch.items.add(item);
      batch.lastItemNanos = System.nanoTime();
      if (isFull.test(batch.items)) {
        openBatches.remove(key);
        batch.closure.countDown();
      }
      if (batch.items.size() > 1) {
        return List.of();
      }
    }
    awaitClosure(batch);
    synchronized (this) {
      openBatches.remove(key, batch);
      return batch.items;
    }
  }

  /** An interrupt only closes the batch early, because the other threads depend on this one. */
  private void awaitClosure(Batch<T> batch) {
    long deadlineNanos = System.nanoTime() + maxDelay.toNanos();
    try {
      long waitNanos;
      do {
        waitNanos =
            Math.min(deadlineNanos, batch.lastItemNanos + maxGap.toNanos()) - System.nanoTime();
      } while (waitNanos > 0 && !batch.closure.await(waitNanos, TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
