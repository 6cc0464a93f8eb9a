package io.fenceline.cli.ingest;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import java.time.Duration;
import java.util.function.Consumer;

/** Passes rows on at a fixed rate. After a pause in the input it does not burst to catch up. */
final class RatePacer implements Consumer<RecordBatch> {
  private static final int SLICES_PER_SECOND = 200;
  private static final long MAX_CATCH_UP_NANOS = 500 * Times.MILLISECOND;

  private final double rowsPerSecond;
  private final Consumer<RecordBatch> consumer;
  private long dueNanos = System.nanoTime();

  RatePacer(double rowsPerSecond, Consumer<RecordBatch> consumer) {
    this.rowsPerSecond = rowsPerSecond;
    this.consumer = consumer;
  }

  @Override
  public void accept(RecordBatch batch) {
    int sliceRowCount = Math.clamp((long) (rowsPerSecond / SLICES_PER_SECOND), 1, batch.rowCount());
    for (int fromRow = 0; fromRow < batch.rowCount(); fromRow += sliceRowCount) {
      int toRow = Math.min(batch.rowCount(), fromRow + sliceRowCount);
      long nowNanos = System.nanoTime();
      long waitNanos = Math.max(dueNanos - nowNanos, -MAX_CATCH_UP_NANOS);
      Futures.sleep(Duration.ofNanos(waitNanos));
      consumer.accept(
          new RecordBatchBuilder(batch.schema()).addRows(batch, fromRow, toRow).build());
      dueNanos = nowNanos + waitNanos + (long) ((toRow - fromRow) / rowsPerSecond * Times.SECOND);
    }
  }
}
