package io.fenceline.engine.bars.fold;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import java.util.List;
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

  private static final HeapAccount.Budget SHARED =
      HeapAccount.PROCESS.openBudget(MemoryUse.FOLD_BUFFERS, Long.MAX_VALUE);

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
  private long reservedByteCount;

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
    return reservedByteCount > 0;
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
    reservedByteCount =
        acquireBytes(
            aggregates.getFirst(),
            Stream.of(readers).mapToInt(RecordReader::getAllowedRowCount).max().orElseThrow(),
            tableByteCount + temporaryByteCount);
  }

  void releaseTables() {
    SHARED.releaseBytes(reservedByteCount);
    reservedByteCount = 0;
  }

  /** Calls {@code fold} once an aggregate's temporary buffers fit the shared budget. */
  boolean callWithinBudget(int aggregateIndex, RecordReader[] readers, BooleanSupplier fold) {
    if (hasReservedTables()) {
      return fold.getAsBoolean();
    }
    ToIntFunction<RecordReader> rowCounts = reader -> reader.getTable().rowCount;
    long byteCount =
        acquireBytes(
            aggregates.get(aggregateIndex),
            Stream.of(readers).mapToInt(rowCounts).max().orElseThrow(),
            countTemporaryBytes(aggregateIndex, readers, rowCounts));
    try {
      return fold.getAsBoolean();
    } finally {
      SHARED.releaseBytes(byteCount);
    }
  }

  private static long acquireBytes(Node.Aggregate aggregate, int rowCount, long byteCount) {
    if (byteCount > SHARED.getLimit()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("An aggregate of '%s' needs %d MiB for %d record versions of one key, above the limit of"
                  + " %d MiB; use a shorter bar or max_age, fewer columns or joins, or a larger worker heap")
              .formatted(
                  aggregate.input().name(),
                  Math.ceilDiv(byteCount, 1 << 20),
                  rowCount,
                  SHARED.getLimit() >> 20));
    }
    double overheadFactor = HeapRegions.computeOverheadFactor((long) Long.BYTES * rowCount);
    long acquiredByteCount = Math.min(SHARED.getLimit(), (long) (byteCount * overheadFactor));
    SHARED.acquireBytes(acquiredByteCount);
    return acquiredByteCount;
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
