package io.fenceline.ingest.sort;

import java.lang.ref.SoftReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reuses the columns of partitions, whose allocation would take a garbage collection every few
 * partitions. Free arrays are held softly, because each import has a pool, and no task permit
 * accounts for them. Thread-safe.
 */
final class ArrayPool {
  private final Queue<SoftReference<long[]>> freeArrays = new ConcurrentLinkedQueue<>();

  /** Returns an array with arbitrary content. */
  long[] takeArray(int minLength) {
    SoftReference<long[]> reference = freeArrays.poll();
    long[] array = reference == null ? null : reference.get();
    return array != null && array.length >= minLength ? array : new long[minLength + minLength / 8];
  }

  void releaseArray(long[] array) {
    freeArrays.add(new SoftReference<>(array));
  }
}
