package io.fenceline.client.ingest;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.RowQueue.Slice;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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

  /** Bounds the batches in flight. See journal/feed-pipelining.md. */
  private static final int MAX_SENT_BATCH_COUNT = 8;

  /** A backlog is divided into this many batches, if they are full. */
  private static final int BACKLOG_BATCH_COUNT = 4;

  /** Behind a batch that has taken this long, a few smaller ones are sent too. */
  private static final long SLOW_BATCH_NANOS = 200 * Times.MILLISECOND;

  private static final int MAX_SMALL_BATCH_COUNT = 3;
  private static final long BACKLOG_CHECK_NANOS = 20 * Times.MILLISECOND;

  /** A slow batch may have waited for a disk, so the link's estimated rate falls gradually. */
  private static final double RATE_DECAY = 0.9;

  /** A caller that has appended nothing for this long may be waiting for an acknowledgement. */
  private static final long MAX_APPEND_GAP_NANOS = 12 * Times.MILLISECOND;

  /** {@code earlierRowCount} rows were acknowledged when it started. */
  private record SentBatch(
      List<Slice> slices,
      long startNanos,
      long earlierRowCount,
      CompletableFuture<FeedApi.AppendResult> result) {}

  private final ProducerSession session;
  private final BatchPacer pacer = new BatchPacer();

  /** In order of their sequences. Confined to the sender's thread. */
  private final Deque<SentBatch> sentBatches = new ArrayDeque<>();

  /** The best recent rate of acknowledged rows. Confined to the sender's thread. */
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
    if (batch.rowCount() == 0 && unacknowledgedRows.isEmpty()) {
      return callbacks.forwardOutcome(CompletableFuture.completedFuture(acknowledgedRowCount));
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
      for (List<Slice> slices = awaitSlices(); slices != null; slices = awaitSlices()) {
        if (slices.isEmpty()) {
          session.renewLease();
        } else {
          long startNanos = System.nanoTime();
          sendSlices(slices);
          Thread.sleep(FeedApi.MIN_BATCH_INTERVAL.minusNanos(System.nanoTime() - startNanos));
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

  /** Batches grow until the whole backlog is in flight. Over a slow link they stay small. */
  static long chooseRowLimit(long backlogRowCount, long rowsPerSecond) {
    return Math.max(
        FULL_BATCH_ROW_COUNT, Math.min(backlogRowCount / BACKLOG_BATCH_COUNT, rowsPerSecond / 2));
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
   * Sends {@code slices}, and the rows that become due meanwhile, until no batch is in flight. If
   * long strings make the slices too large, it sends their first half.
   */
  private void sendSlices(List<Slice> slices) throws InterruptedException {
    long startTime = TimeSource.SYSTEM.getWallNanos();
    int rowCount = RowQueue.countRows(slices);
    byte[] bytes = RowQueue.fitsOneAppend(slices) ? null : encodeSlices(slices);
    if (bytes != null && bytes.length > FeedApi.MAX_BATCH_BYTE_COUNT && rowCount > 1) {
      sendSlices(peekSlices(0, rowCount / 2));
      return;
    }
    SentBatch first = startBatch(slices, () -> bytes == null ? encodeSlices(slices) : bytes);
    while (!sentBatches.isEmpty()) {
      List<Slice> next = awaitEarlySlices();
      if (next.isEmpty()) {
        acknowledgeBatch(sentBatches.remove());
      } else {
        startBatch(next, () -> encodeSlices(next));
      }
    }
    pacer.recordBatch(startTime, Times.toNanos(first.result().join().knownTime()));
  }

  private SentBatch startBatch(List<Slice> slices, Supplier<byte[]> encoder) {
    CompletableFuture<?> previous =
        sentBatches.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : sentBatches.getLast().result();
    var batch =
        new SentBatch(
            slices,
            System.nanoTime(),
            getAcknowledgedRowCount(),
            session.startBatch(encoder, previous));
    sentBatches.add(batch);
    var _ = batch.result().whenComplete((_, _) -> wakeSender());
    return batch;
  }

  private synchronized void wakeSender() {
    notifyAll();
  }

  /** Returns the slices of a further batch, or none once the oldest batch in flight has ended. */
  private synchronized List<Slice> awaitEarlySlices() throws InterruptedException {
    while (!sentBatches.getFirst().result().isDone()) {
      List<Slice> slices = selectEarlySlices();
      if (!slices.isEmpty()) {
        return slices;
      }
      TimeUnit.NANOSECONDS.timedWait(this, BACKLOG_CHECK_NANOS);
    }
    return List.of();
  }

  /** The batches in flight share the link, so together they must take under a second. */
  private synchronized List<Slice> selectEarlySlices() {
    SentBatch last = sentBatches.getLast();
    long sentRowCount =
        sentBatches.stream().mapToLong(each -> RowQueue.countRows(each.slices())).sum();
    boolean isSlow =
        sentBatches.size() < MAX_SMALL_BATCH_COUNT
            && System.nanoTime() - last.startNanos() > SLOW_BATCH_NANOS;
    Schema schema = last.slices().getFirst().batch().schema();
    int minRowCount =
        isSlow ? 1 : Math.min(FULL_BATCH_ROW_COUNT, FeedApi.getMaxBatchRowCount(schema));
    long rowLimit = Math.min(chooseRowLimit(), rowsPerSecond - sentRowCount);
    if (sentBatches.size() == MAX_SENT_BATCH_COUNT
        || Math.min(rowLimit, appendedRowCount - acknowledgedRowCount - sentRowCount)
            < minRowCount) {
      return List.of();
    }
    List<Slice> slices = peekSlices(sentRowCount, rowLimit);
    return RowQueue.fitsOneAppend(slices) ? slices : List.of();
  }

  private static byte[] encodeSlices(List<Slice> slices) {
    var builder =
        new RecordBatchBuilder(slices.getFirst().batch().schema(), RowQueue.countRows(slices));
    slices.forEach(slice -> builder.addRows(slice.batch(), slice.fromRow(), slice.toRow()));
    return NativeBatch.encode(builder.build());
  }

  private void acknowledgeBatch(SentBatch batch) {
    Futures.await(batch.result());
    List<Slice> slices = batch.slices();
    long totalRowCount = recordAcknowledgement(slices, RowQueue.countRows(slices));
    long elapsedNanos = Math.max(1, System.nanoTime() - batch.startNanos());
    rowsPerSecond =
        Math.max(
            (long) (RATE_DECAY * rowsPerSecond),
            (totalRowCount - batch.earlierRowCount()) * Times.SECOND / elapsedNanos);
  }

  private synchronized List<Slice> peekSlices(long skippedRowCount, long rowLimit) {
    return unacknowledgedRows.peekSlices(skippedRowCount, rowLimit);
  }

  private synchronized long recordAcknowledgement(List<Slice> slices, int rowCount) {
    unacknowledgedRows.removeSlices(slices);
    acknowledgedRowCount += rowCount;
    // This only queues the callbacks, before that of any later empty batch.
    slices.stream()
        .filter(Slice::endsBatch)
        .flatMap(slice -> slice.acknowledgements().stream())
        .forEach(future -> future.complete(acknowledgedRowCount));
    notifyAll();
    return acknowledgedRowCount;
  }

  private synchronized void recordFailure(FencelineException cause) {
    failure = cause;
    unacknowledgedRows.failAcknowledgements(cause);
    notifyAll();
  }
}
