package io.fenceline.engine.bars.fold;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Bounds the heap of a {@link KeyAggregator}, whose every term has a buffer as long as the loaded
 * table. Up to a fixed size the aggregator reuses them. Above it, one aggregate at a time gets
 * temporary buffers, from a budget that all threads share. So do the large tables of a reader that
 * copies its rows, and tables with many irregular rows. Not thread-safe.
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
  private static final int BYTES_PER_JOINED_ROW =
      RecordValues.BYTES_PER_JOIN_OUTPUT_ROW + Double.BYTES;

  /** An irregular row in the growing arrays of a {@link RecordTable}. */
  private static final int TABLE_BYTES_PER_IRREGULAR_ROW = 24;

  /** An irregular row's changes in a {@link ChangeIndex}, and their results. */
  private static final int CHANGE_BYTES_PER_IRREGULAR_ROW = 96;

  private final List<Node.Aggregate> aggregates;

  /** The compiled expression of each aggregate, which estimates its own buffers. */
  private final List<RecordValues> expressions;

  /** The input of each reader. */
  private final List<Input> inputs;

  private final long bytesPerRow;
  private int reservedMibCount;

  BufferBudget(List<Node.Aggregate> aggregates, List<RecordValues> expressions, InputUsage usage) {
    this.aggregates = aggregates;
    this.expressions = expressions;
    inputs = List.copyOf(usage.getReaches().keySet());
    bytesPerRow =
        (long) Double.BYTES * usage.getTermCount()
            + expressions.stream().mapToLong(BufferBudget::getJoinBytesPerRow).sum();
  }

  /** Tells whether all aggregates can keep buffers for {@code table} and its joined tables. */
  boolean allowsReuse(RecordTable table, int maxRowCount) {
    long resultByteCount =
        (long) BYTES_PER_CELL * table.cellCount
            + (long) BYTES_PER_IRREGULAR_ROW * table.irregularCount;
    return !hasReservedTables()
        && maxRowCount * bytesPerRow + aggregates.size() * resultByteCount <= MAX_REUSED_BYTE_COUNT;
  }

  /** Tells whether the loaded tables are reserved, together with the buffers of any aggregate. */
  boolean hasReservedTables() {
    return reservedMibCount > 0;
  }

  /**
   * Waits for the memory of the tables that {@code readers} have asked for. They must have released
   * their buffers, because a thread that waits must hold none of the budget.
   */
  void reserveTables(RecordReader[] readers) {
    releaseTables();
    long tableByteCount = 0;
    long temporaryByteCount = 0;
    for (RecordReader reader : readers) {
      long rowCount = reader.getAllowedRowCount();
      long irregularCount = reader.getTable().allowedIrregularCount;
      tableByteCount +=
          rowCount * (reader.getRowByteCount() + Long.BYTES)
              + irregularCount * TABLE_BYTES_PER_IRREGULAR_ROW;
      // A load frees its temporary copy before the first aggregate is folded.
      temporaryByteCount =
          Math.max(temporaryByteCount, rowCount * reader.getTemporaryRowByteCount());
    }
    for (int index = 0; index < aggregates.size(); index++) {
      long byteCount = countTemporaryBytes(index, readers, RecordReader::getAllowedRowCount);
      temporaryByteCount = Math.max(temporaryByteCount, byteCount);
    }
    reservedMibCount =
        acquireMibs(
            aggregates.getFirst(),
            Stream.of(readers).mapToInt(RecordReader::getAllowedRowCount).max().orElseThrow(),
            tableByteCount + temporaryByteCount);
  }

  void releaseTables() {
    FREE_MIBS.release(reservedMibCount);
    reservedMibCount = 0;
  }

  /** Calls {@code fold} once an aggregate's temporary buffers fit the shared budget. */
  boolean callWithinBudget(int aggregateIndex, RecordReader[] readers, BooleanSupplier fold) {
    if (hasReservedTables()) {
      return fold.getAsBoolean();
    }
    ToIntFunction<RecordReader> rowCounts = reader -> reader.getTable().rowCount;
    int mibCount =
        acquireMibs(
            aggregates.get(aggregateIndex),
            Stream.of(readers).mapToInt(rowCounts).max().orElseThrow(),
            countTemporaryBytes(aggregateIndex, readers, rowCounts));
    try {
      return fold.getAsBoolean();
    } finally {
      FREE_MIBS.release(mibCount);
    }
  }

  private static int acquireMibs(Node.Aggregate aggregate, int rowCount, long byteCount) {
    long mibCount = Math.ceilDiv(byteCount, 1 << 20);
    if (mibCount > SHARED_MIB_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("An aggregate of '%s' needs %d MiB for %d record versions of one key, above the limit of"
                  + " %d MiB; use a shorter bar or max_age, fewer columns or joins, or a larger worker heap")
              .formatted(aggregate.input().name(), mibCount, rowCount, SHARED_MIB_COUNT));
    }
    double overheadFactor = HeapRegions.computeOverheadFactor((long) Long.BYTES * rowCount);
    int acquiredMibCount = (int) Math.min(SHARED_MIB_COUNT, mibCount * overheadFactor);
    FREE_MIBS.acquireUninterruptibly(acquiredMibCount);
    return acquiredMibCount;
  }

  /** Returns the size of an aggregate's buffers for tables of {@code rowCounts} rows. */
  private long countTemporaryBytes(
      int aggregateIndex, RecordReader[] readers, ToIntFunction<RecordReader> rowCounts) {
    Node.Aggregate aggregate = aggregates.get(aggregateIndex);
    RecordValues values = expressions.get(aggregateIndex);
    var usage = new InputUsage(List.of(aggregate));
    // An aggregate with a maxAge sweeps a timeline, and needs no change index.
    long bytesPerIrregularRow =
        (aggregate.maxAge() == 0 ? CHANGE_BYTES_PER_IRREGULAR_ROW : 0) + getJoinBytesPerRow(values);
    long byteCount = values.estimateByteCount(rowCounts);
    for (int index = 0; index < readers.length; index++) {
      long rowCount = rowCounts.applyAsInt(readers[index]);
      byteCount +=
          rowCount * Double.BYTES * usage.getColumnNames(inputs.get(index)).size()
              + readers[index].getTable().allowedIrregularCount * bytesPerIrregularRow;
    }
    return byteCount;
  }

  private static long getJoinBytesPerRow(RecordValues values) {
    return (long) BYTES_PER_JOINED_ROW * values.countJoins();
  }
}
