package io.fenceline.engine.bars.fold;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.plan.Node;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Bounds the heap of a {@link KeyAggregator}, whose every term has a buffer as long as the loaded
 * table. Up to a fixed size the aggregator reuses them. Above it, one aggregate at a time gets
 * temporary buffers, from a budget that all threads share. Thread-safe.
 */
final class BufferBudget {
  static final long MAX_REUSED_BYTE_COUNT = 32 << 20;

  private static final int SHARED_MIB_COUNT =
      Math.clamp((Runtime.getRuntime().maxMemory() / 2) >> 20, 1, Integer.MAX_VALUE);
  private static final Semaphore FREE_MIBS = new Semaphore(SHARED_MIB_COUNT);

  /** A cell's result, and its state in a kernel. */
  private static final int BYTES_PER_CELL = 48;

  /** The results of the two revisions that an irregular row can cause. */
  private static final int BYTES_PER_IRREGULAR_ROW = 16;

  /** The output row of a {@link RecordJoin}, and the value that it reads. */
  private static final int BYTES_PER_JOINED_ROW = 40;

  private final int aggregateCount;
  private final long bytesPerRow;

  BufferBudget(int aggregateCount, InputUsage usage) {
    this.aggregateCount = aggregateCount;
    bytesPerRow = (long) Double.BYTES * usage.getTermCount() + getJoinBytesPerRow(usage);
  }

  /** Tells whether all aggregates can keep buffers for {@code table} and its joined tables. */
  boolean allowsReuse(RecordTable table, int maxRowCount) {
    long resultByteCount =
        (long) BYTES_PER_CELL * table.cellCount
            + (long) BYTES_PER_IRREGULAR_ROW * table.irregularCount;
    return maxRowCount * bytesPerRow + aggregateCount * resultByteCount <= MAX_REUSED_BYTE_COUNT;
  }

  /** Calls {@code fold} once the temporary buffers of {@code aggregate} fit the shared budget. */
  static boolean callWithinBudget(Node.Aggregate aggregate, int rowCount, BooleanSupplier fold) {
    var usage = new InputUsage(List.of(aggregate));
    // Only columns and the result are as long as the table. Other terms are evaluated in chunks.
    long arrayCount = Math.min(usage.getTermCount(), usage.getColumnCount() + 1);
    long mibCount = (rowCount * (Double.BYTES * arrayCount + getJoinBytesPerRow(usage))) >> 20;
    if (mibCount > SHARED_MIB_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("An aggregate of '%s' needs %d MiB for %d record versions of one key, above the limit of"
                  + " %d MiB; use a shorter bar, fewer columns or joins, or a larger worker heap")
              .formatted(aggregate.input().name(), mibCount, rowCount, SHARED_MIB_COUNT));
    }
    FREE_MIBS.acquireUninterruptibly((int) mibCount);
    try {
      return fold.getAsBoolean();
    } finally {
      FREE_MIBS.release((int) mibCount);
    }
  }

  private static long getJoinBytesPerRow(InputUsage usage) {
    return (long) BYTES_PER_JOINED_ROW * usage.getJoinCount();
  }
}
