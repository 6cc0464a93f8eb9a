package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the value columns of the dataset or flow to which a name resolved.
 *
 * @param upstream null for a dataset
 */
public record DatasetBinding(
    ContentHash datasetId, Schema schema, @Nullable UpstreamBinding upstream) {

  public DatasetBinding(ContentHash datasetId, Schema schema) {
    this(datasetId, schema, null);
  }
}
