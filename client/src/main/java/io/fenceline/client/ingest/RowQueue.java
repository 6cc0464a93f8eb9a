package io.fenceline.client.ingest;

import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The rows that a producer has accepted and that are not yet durable, in order. Not thread-safe.
 */
final class RowQueue {
  private static final long MAX_BYTE_COUNT = 128 << 20;
  private static final int FIXED_FIELD_COUNT = 5;
  private static final int MAX_COLUMN_HEADER_BYTE_COUNT = 1_024;
  private static final int STRING_OVERHEAD_BYTE_COUNT = 48;

  /**
   * Rows of a caller's batch.
   *
   * @param acknowledgements due after its last row: its own, and those of the empty batches after
   *     it
   */
  record Slice(
      RecordBatch batch, int fromRow, int toRow, List<CompletableFuture<Long>> acknowledgements) {
    int getRowCount() {
      return toRow - fromRow;
    }

    boolean endsBatch() {
      return toRow == batch.rowCount();
    }

    private boolean hasRecordIds() {
      return batch.recordIds()[fromRow] != RecordBatch.NO_RECORD_ID;
    }

    private Slice withRows(int newFromRow, int newToRow) {
      return new Slice(batch, newFromRow, newToRow, acknowledgements);
    }
  }

  private final Deque<Slice> slices = new ArrayDeque<>();
  private long byteCount;

  /** {@code batch} may be empty only if this queue is not. */
  CompletableFuture<Long> addBatch(RecordBatch batch) {
    if (batch.rowCount() > 0) {
      byteCount += estimateByteCount(batch);
      slices.add(new Slice(batch, 0, batch.rowCount(), new ArrayList<>()));
    }
    var acknowledgement = new CompletableFuture<Long>();
    slices.getLast().acknowledgements.add(acknowledgement);
    return acknowledgement;
  }

  boolean isFull() {
    return byteCount >= MAX_BYTE_COUNT;
  }

  boolean isEmpty() {
    return slices.isEmpty();
  }

  /**
   * Returns the first rows that fit one batch, up to {@code rowLimit} and the limit of one append.
   */
  List<Slice> peekSlices(long rowLimit) {
    return peekSlices(0, rowLimit);
  }

  /**
   * As {@link #peekSlices(long)}, for the rows after {@code skippedRowCount} that could share a
   * batch with those.
   */
  List<Slice> peekSlices(long skippedRowCount, long rowLimit) {
    if (slices.isEmpty()) {
      return List.of();
    }
    Schema schema = slices.getFirst().batch.schema();
    int freeRowCount = (int) Math.min(rowLimit, FeedApi.getMaxBatchRowCount(schema));
    List<Slice> selected = new ArrayList<>();
    for (Slice slice : slices) {
      if (freeRowCount == 0
          || !slice.batch.schema().equals(schema)
          || slice.hasRecordIds() != slices.getFirst().hasRecordIds()) {
        break;
      }
      int fromRow = slice.fromRow + (int) Math.min(skippedRowCount, slice.getRowCount());
      skippedRowCount -= fromRow - slice.fromRow;
      int rowCount = Math.min(freeRowCount, slice.toRow - fromRow);
      if (rowCount > 0) {
        selected.add(slice.withRows(fromRow, fromRow + rowCount));
      }
      freeRowCount -= rowCount;
    }
    return selected;
  }

  /** Removes the rows that {@link #peekSlices} returned. */
  void removeSlices(List<Slice> selected) {
    for (Slice slice : selected) {
      slices.removeFirst();
      if (slice.endsBatch()) {
        byteCount -= estimateByteCount(slice.batch);
      } else {
        slices.addFirst(slice.withRows(slice.toRow, slice.batch.rowCount()));
      }
    }
  }

  static int countRows(List<Slice> selected) {
    return selected.stream().mapToInt(Slice::getRowCount).sum();
  }

  /** Tells whether the encoding of {@code selected} is certain to fit one append. */
  static boolean fitsOneAppend(List<Slice> selected) {
    long byteCount = (Long.BYTES + 2L) * FeedApi.MAX_BATCH_CELL_COUNT;
    for (Slice slice : selected) {
      byteCount += boundEncodedByteCount(slice.batch.keys());
      for (ValueColumn column : slice.batch.columns()) {
        byteCount += MAX_COLUMN_HEADER_BYTE_COUNT + boundEncodedByteCount(column.dictionary());
      }
    }
    return byteCount < FeedApi.MAX_BATCH_BYTE_COUNT;
  }

  private static long boundEncodedByteCount(String[] strings) {
    return Arrays.stream(strings).mapToLong(text -> 3L * text.length() + Long.BYTES).sum();
  }

  void failAcknowledgements(FencelineException cause) {
    slices.forEach(
        slice -> slice.acknowledgements.forEach(future -> future.completeExceptionally(cause)));
  }

  private static long estimateByteCount(RecordBatch batch) {
    long total =
        (Long.BYTES + 1L) * batch.rowCount() * (FIXED_FIELD_COUNT + batch.columns().size());
    total += estimateByteCount(batch.keys());
    for (ValueColumn column : batch.columns()) {
      total += estimateByteCount(column.dictionary());
    }
    return total;
  }

  private static long estimateByteCount(String[] strings) {
    long total = 0;
    for (String text : strings) {
      total += STRING_OVERHEAD_BYTE_COUNT + (long) Character.BYTES * text.length();
    }
    return total;
  }
}
