package io.fenceline.client.ingest;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.RowQueue.Slice;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to a live dataset exactly once and in order, through any gateway that answers.
 *
 * <p>Rows that arrive while a batch is in flight form the next batch, so batches grow with the
 * load. While rows keep arriving, a {@link BatchPacer} can delay a batch further. A backlog is sent
 * as several batches at once. After a failure that retries could not overcome, every call throws
 * it. Thread-safe.
 */
public final class FeedProducer implements AutoCloseable {
  private static final int MAX_UNACKNOWLEDGED_ROW_COUNT = 1 << 20;

  private static final int FULL_BATCH_ROW_COUNT = 1 << 16;

  /** The batches in flight behind the first. See journal/live-path-cost.md. */
  private static final int MAX_EARLY_BATCH_COUNT = 3;

  /** A caller that has appended nothing for this long may be waiting for an acknowledgement. */
  private static final long MAX_APPEND_GAP_NANOS = 12 * Times.MILLISECOND;

  private record EarlySlices(List<Slice> slices, ProducerSession.EarlyBatch batch) {}

  private final ProducerSession session;
  private final BatchPacer pacer = new BatchPacer();

  /** In order of their sequences. Confined to the sender's thread. */
  private final Queue<EarlySlices> earlyBatches = new ArrayDeque<>();

  /** The rate of the last batch. Confined to the sender's thread. */
  private long rowsPerSecond;

  private final RowQueue unacknowledgedRows = new RowQueue();
  private final CallbackDispatcher callbacks = new CallbackDispatcher();
  private final CompletableFuture<?> sender;
  private long appendedRowCount;
  private long acknowledgedRowCount;
  private long flushedRowCount;
  private long lastAppendNanos;
  private boolean isClosed;
  private @Nullable FencelineException failure;

  /**
   * Opens a producer, creating the dataset and making it live at first use. Any other process that
   * uses {@code producerId} on this dataset is fenced.
   */
  public FeedProducer(GatewayConnection connection, String dataset, String producerId) {
    this(connection, dataset, producerId, ProducerOptions.DEFAULT);
  }

  public FeedProducer(
      GatewayConnection connection, String dataset, String producerId, ProducerOptions options) {
    session = new ProducerSession(connection, dataset, producerId, options);

    sender =
        CompletableFuture.runAsync(
            this::runSender, Thread.ofPlatform().daemon().name("producer-" + producerId)::start);
  }

  /**
   * Queues {@code batch}, which must not change afterwards; its known times are ignored. Blocks
   * while too many rows or bytes are unacknowledged.
   *
   * @return completes once the rows are durable, with the number of rows acknowledged so far
   */
  public synchronized CompletableFuture<Long> appendBatch(RecordBatch batch) {
    waitUntil(() ->
        appendedRowCount - acknowledgedRowCount < MAX_UNACKNOWLEDGED_ROW_COUNT
            && !unacknowledgedRows.isFull());
    if (isClosed) {
      throw new IllegalStateException("The producer is closed");
    }
    if (batch.rowCount() == 0) {
      return CompletableFuture.completedFuture(acknowledgedRowCount);
    }
    appendedRowCount += batch.rowCount();
    lastAppendNanos = System.nanoTime();
    if (unacknowledgedRows.isEmpty() || isBatchDue()) {
      notifyAll();
    }
    return callbacks.forwardOutcome(unacknowledgedRows.addBatch(batch));
  }

  /** Blocks until every row appended so far is durable. */
  public synchronized void flush() {
    long expectedRowCount = appendedRowCount;
    flushedRowCount = expectedRowCount;
    notifyAll();
    waitUntil(() -> acknowledgedRowCount >= expectedRowCount);
  }

  public synchronized long getAcknowledgedRowCount() {
    return acknowledgedRowCount;
  }

  /** Flushes, releases the producer's lease, and outside a callback waits for the callbacks. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Futures.await(sender);
    callbacks.awaitCallbacks();
    flush();
  }

  private synchronized void waitUntil(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    if (failure != null) {
      throw new FencelineException(failure.getErrorCode(), failure.getMessage(), failure);
    }
  }

  private void runSender() {
    try {
      while (true) {
        EarlySlices early = earlyBatches.poll();
        List<Slice> slices = early == null ? awaitSlices() : early.slices();
        if (slices == null) {
          break;
        }
        if (slices.isEmpty()) {
          session.renewLease();
          continue;
        }
        long startNanos = System.nanoTime();
        startEarlyBatches(slices);
        if (early == null) {
          sendSlices(slices);
        } else {
          session.finishEarlyBatch(early.batch());
          acknowledgeSlices(slices);
        }
        long elapsedNanos = Math.max(1, System.nanoTime() - startNanos);
        rowsPerSecond = RowQueue.countRows(slices) * Times.SECOND / elapsedNanos;
        if (earlyBatches.isEmpty()) {
          Thread.sleep(FeedApi.MIN_BATCH_INTERVAL.minusNanos(elapsedNanos));
        }
      }
      session.releaseLease();
    } catch (InterruptedException | RuntimeException | Error e) {
      recordFailure(FencelineException.from(e));
    }
  }

  /** Returns the next batch's slices, none if the lease needs a renewal, or null when closed. */
  private synchronized @Nullable List<Slice> awaitSlices() throws InterruptedException {
    if (!unacknowledgedRows.isEmpty()) {
      awaitFurtherRows();
    }
    long deadline = System.nanoTime() + ProducerSession.RENEWAL_INTERVAL.toNanos();
    while (unacknowledgedRows.isEmpty() && !isClosed && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return unacknowledgedRows.isEmpty() && isClosed
        ? null
        : unacknowledgedRows.peekSlices(chooseRowLimit());
  }

  private synchronized long chooseRowLimit() {
    return chooseRowLimit(appendedRowCount - acknowledgedRowCount, rowsPerSecond);
  }

  /**
   * Batches commit one at a time, so they grow until the whole backlog is in flight. Over a slow
   * link they stay small.
   */
  static long chooseRowLimit(long backlogRowCount, long rowsPerSecond) {
    return Math.max(
        FULL_BATCH_ROW_COUNT,
        Math.min(backlogRowCount / (1 + MAX_EARLY_BATCH_COUNT), rowsPerSecond / 2));
  }

  /** Waits for the pacer's time, but only while the caller keeps appending. */
  private synchronized void awaitFurtherRows() throws InterruptedException {
    long deadlineNanos =
        System.nanoTime()
            + pacer.computeDelay(TimeSource.SYSTEM.getWallNanos(), session.getBatchIntervalNanos());
    while (!isBatchDue()) {
      long nowNanos = System.nanoTime();
      long waitNanos =
          Math.min(deadlineNanos - nowNanos, lastAppendNanos + MAX_APPEND_GAP_NANOS - nowNanos);
      if (waitNanos <= 0) {
        return;
      }
      TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
    }
  }

  private synchronized boolean isBatchDue() {
    return isClosed
        || flushedRowCount > acknowledgedRowCount
        || appendedRowCount - acknowledgedRowCount >= FULL_BATCH_ROW_COUNT
        || unacknowledgedRows.isFull();
  }

  /**
   * Starts the batches of a backlog behind {@code slices}. All that are in flight must take under a
   * second at {@code rowsPerSecond}, because they share the connection's bandwidth.
   */
  private void startEarlyBatches(List<Slice> slices) {
    int firstRowCount = RowQueue.countRows(slices);
    long rowCount =
        firstRowCount
            + earlyBatches.stream().mapToLong(each -> RowQueue.countRows(each.slices())).sum();
    int minRowCount =
        Math.min(
                FULL_BATCH_ROW_COUNT,
                FeedApi.getMaxBatchRowCount(slices.getFirst().batch().schema()))
            / 2;
    while (earlyBatches.size() < MAX_EARLY_BATCH_COUNT) {
      List<Slice> next = peekSlices(rowCount, chooseRowLimit());
      int nextRowCount = RowQueue.countRows(next);
      rowCount += nextRowCount;
      // A batch that is sent in halves would take the next one's sequence.
      if (nextRowCount <= minRowCount
          || rowCount > rowsPerSecond
          || !RowQueue.fitsOneAppend(slices)
          || !RowQueue.fitsOneAppend(next)) {
        return;
      }
      earlyBatches.add(
          new EarlySlices(
              next, session.startEarlyBatch(earlyBatches.size() + 1, () -> encodeSlices(next))));
    }
  }

  /** Sends {@code slices}, in halves if long strings make them too large. */
  private void sendSlices(List<Slice> slices) {
    long startTime = TimeSource.SYSTEM.getWallNanos();
    int rowCount = RowQueue.countRows(slices);
    byte[] bytes = encodeSlices(slices);
    if (bytes.length > FeedApi.MAX_BATCH_BYTE_COUNT && rowCount > 1) {
      sendSlices(peekSlices(0, rowCount / 2));
      sendSlices(peekSlices(0, rowCount - rowCount / 2));
    } else {
      pacer.recordBatch(startTime, Times.toNanos(session.appendBatch(bytes).knownTime()));
      acknowledgeSlices(slices);
    }
  }

  private static byte[] encodeSlices(List<Slice> slices) {
    var builder =
        new RecordBatchBuilder(slices.getFirst().batch().schema(), RowQueue.countRows(slices));
    slices.forEach(slice -> builder.addRows(slice.batch(), slice.fromRow(), slice.toRow()));
    return NativeBatch.encode(builder.build());
  }

  private void acknowledgeSlices(List<Slice> slices) {
    long totalRowCount = recordAcknowledgement(slices, RowQueue.countRows(slices));
    slices.stream()
        .filter(Slice::endsBatch)
        .forEach(slice -> slice.acknowledgement().complete(totalRowCount));
  }

  private synchronized List<Slice> peekSlices(long skippedRowCount, long rowLimit) {
    return unacknowledgedRows.peekSlices(skippedRowCount, rowLimit);
  }

  private synchronized long recordAcknowledgement(List<Slice> slices, int rowCount) {
    unacknowledgedRows.removeSlices(slices);
    acknowledgedRowCount += rowCount;
    notifyAll();
    return acknowledgedRowCount;
  }

  private synchronized void recordFailure(FencelineException cause) {
    failure = cause;
    unacknowledgedRows.failAcknowledgements(cause);
    notifyAll();
  }
}
