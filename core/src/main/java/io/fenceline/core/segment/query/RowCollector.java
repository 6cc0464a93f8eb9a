package io.fenceline.core.segment.query;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies single rows into batches for a consumer. Adjacent rows of one source are copied as a run,
 * and other rows together, by column. Not thread-safe.
 */
final class RowCollector {
  private static final int MIN_RUN_ROW_COUNT = 4;
  private static final int PENDING_ROW_COUNT = 64;

  private final Schema schema;
  private final boolean hasStrings;
  private final Consumer<RecordBatch> consumer;
  private RecordBatchBuilder output;
  private int rowCount;
  private long stringByteCount;

  // The rows follow each other in the order of these fields: output, pending rows, run.
  private final RecordBatch[] pendingBatches = new RecordBatch[PENDING_ROW_COUNT];
  private final int[] pendingRows = new int[PENDING_ROW_COUNT];
  private int pendingCount;
  private @Nullable RecordBatch runBatch;
  private int runStart;
  private int runEnd;

  RowCollector(Schema schema, Consumer<RecordBatch> consumer) {
    this.schema = schema;
    this.consumer = consumer;
    hasStrings = schema.hasStringColumn();
    output = new RecordBatchBuilder(schema);
  }

  @SuppressWarnings("ReferenceEquality") // A run is within one instance.
  void addRow(RecordBatch batch, int row) {
    if (batch != runBatch || row != runEnd) {
      finishRun();
      runBatch = batch;
      runStart = row;
    }
    runEnd = row + 1;
    for (int index = 0; hasStrings && index < batch.columns().size(); index++) {
      ValueColumn column = batch.columns().get(index);
      if (column.type() == ColumnType.STRING && column.getValue(row) instanceof String text) {
        stringByteCount += text.length();
      }
    }
    if (++rowCount == DatasetReader.OUTPUT_ROW_COUNT
        || stringByteCount >= DatasetReader.MAX_STRING_BYTES) {
      flushRows();
    }
  }

  void flushRows() {
    finishRun();
    copyPendingRows();
    RecordBatch batch = output.build();
    output = new RecordBatchBuilder(schema, rowCount);
    rowCount = 0;
    stringByteCount = 0;
    if (batch.rowCount() > 0) {
      consumer.accept(batch);
    }
  }

  private void finishRun() {
    if (runBatch == null) {
      return;
    }
    if (runEnd - runStart >= MIN_RUN_ROW_COUNT) {
      copyPendingRows();
      output.addRows(runBatch, runStart, runEnd);
    } else {
      for (int row = runStart; row < runEnd; row++) {
        pendingBatches[pendingCount] = runBatch;
        pendingRows[pendingCount++] = row;
        if (pendingCount == PENDING_ROW_COUNT) {
          copyPendingRows();
        }
      }
    }
    runBatch = null;
  }

  private void copyPendingRows() {
    if (pendingCount > 0) {
      output.gatherRows(pendingBatches, pendingRows, pendingCount);
      pendingCount = 0;
    }
  }
}
