package io.fenceline.client.ingest;

import io.fenceline.client.ingest.ImportApi.Repeats;
import org.jspecify.annotations.Nullable;

/**
 * What a producer states when it opens.
 *
 * @param repeats for the rows with {@code RecordBatch.NO_RECORD_ID}; null for the dataset's
 * @param isPrivate whether it makes the dataset private
 */
public record ProducerOptions(@Nullable Repeats repeats, boolean isPrivate) {
  public static final ProducerOptions DEFAULT = new ProducerOptions(null, false);
}
