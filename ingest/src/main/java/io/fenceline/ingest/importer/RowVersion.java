package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored or imported row, decoded for comparison with the others of its key and event time.
 *
 * @param row its index in {@code batch}
 * @param values by the columns of the dataset after the import
 */
record RowVersion(RecordBatch batch, int row, boolean isStored, List<@Nullable Object> values) {
  /** The columns of {@code batch} are the first columns of {@code schema}. */
  static RowVersion read(RecordBatch batch, int row, boolean isStored, Schema schema) {
    @Nullable Object[] values = new Object[schema.columns().size()];
    for (int index = 0; index < batch.columns().size(); index++) {
      Object value = batch.columns().get(index).getValue(row);
      // Segments can hold NaN and infinities, which are null to flows.
      values[index] = value instanceof Double number && !Double.isFinite(number) ? null : value;
    }
    return new RowVersion(batch, row, isStored, Arrays.asList(values));
  }

  long getOrdinal() {
    return batch.ordinals()[row];
  }

  long getEventTime() {
    return batch.eventTimes()[row];
  }

  long getRecordId() {
    return batch.recordIds()[row];
  }

  long getKnownTime() {
    return batch.knownTimes()[row];
  }

  boolean isDeleted() {
    return batch.deleted()[row];
  }
}
