package io.fenceline.ingest.sort;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reuses the columns of partitions, whose allocation would take a garbage collection every few
 * partitions. It never holds more arrays than were in use at once. Thread-safe.
 */
final class ArrayPool {
  private final Queue<long[]> freeArrays = new ConcurrentLinkedQueue<>();

  /** Returns an array with arbitrary content. */
  long[] takeArray(int minLength) {
    long[] array = freeArrays.poll();
    return array != null && array.length >= minLength ? array : new long[minLength + minLength / 8];
  }

  void releaseArray(long[] array) {
    freeArrays.add(array);
  }
}
