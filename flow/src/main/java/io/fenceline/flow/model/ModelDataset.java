package io.fenceline.flow.model;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;

/**
 * The layout of a dataset that holds a model. It has one record identity, and each model version is
 * a revision of it, so view(T) contains exactly the version that was current at T.
 */
public final class ModelDataset {
  public static final String KEY = "model";
  public static final String COLUMN = "tree_model";
  public static final long EVENT_TIME = 0;

  /** Reaches {@link #EVENT_TIME} from any bar up to the year 2170. */
  public static final long MAX_AGE = 201 * 365 * Times.DAY;

  public static final Schema SCHEMA = Schema.of(new Schema.Column(COLUMN, ColumnType.STRING));

  private ModelDataset() {}

  /** Creates the record version that holds {@code model}, the text of {@link Model#encode}. */
  public static RecordBatch createVersion(String model, long knownTime) {
    return new RecordBatchBuilder(SCHEMA)
        .addRow(KEY, EVENT_TIME, 0, knownTime, false)
        .setString(0, model)
        .build();
  }
}
