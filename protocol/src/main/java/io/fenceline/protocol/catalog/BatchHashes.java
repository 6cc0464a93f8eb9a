package io.fenceline.protocol.catalog;

import io.fenceline.core.record.RecordBatch;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted hashes of a batch's keys, and of its keys with event times. Null if they are too many.
 */
public record BatchHashes(int @Nullable [] keys, int @Nullable [] records) {
  private static final int MAX_HASH_COUNT = 1_024;

  public static BatchHashes of(RecordBatch batch) {
    return new BatchHashes(
        sortHashes(batch.keys().length, code -> batch.keys()[code].hashCode()),
        sortHashes(
            batch.rowCount(),
            row ->
                batch.getKey(row).hashCode() * 0x9e3779b9
                    + Long.hashCode(batch.eventTimes()[row])));
  }

  public boolean mayShareRecord(BatchHashes other) {
    return mayIntersect(keys, other.keys) && mayIntersect(records, other.records);
  }

  private static int @Nullable [] sortHashes(int count, IntUnaryOperator getHash) {
    return count > MAX_HASH_COUNT
        ? null
        : IntStream.range(0, count).map(getHash).sorted().toArray();
  }

  private static boolean mayIntersect(int @Nullable [] first, int @Nullable [] second) {
    return first == null
        || second == null
        || Arrays.stream(first).anyMatch(hash -> Arrays.binarySearch(second, hash) >= 0);
  }
}
