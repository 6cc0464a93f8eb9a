package io.fenceline.client.ingest;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Records;
import org.jspecify.annotations.Nullable;

/**
 * What a producer states when it opens.
 *
 * @param repeats for the rows with {@code RecordBatch.NO_RECORD_ID}; null for the dataset's
 * @param isPrivate whether it makes the dataset private
 * @param disablesPacing whether it sends a batch every 20 ms even if no stream needs that. Known
 *     times are then about 40 ms earlier, and the cluster needs about half a core more at 150,000
 *     rows a second (journal/live-path-cost.md). Set it to record a feed for backtests with bars
 *     under 100 ms
 * @param keyFileName as in {@link FeedApi.OpenProducerRequest}
 */
public record ProducerOptions(
    @Nullable Repeats repeats,
    boolean isPrivate,
    boolean disablesPacing,
    @Nullable String keyFileName) {
  public static final ProducerOptions DEFAULT = Records.createRecord(ProducerOptions.class);

  public ProducerOptions withRepeats(@Nullable Repeats value) {
    return Records.replaceComponent(this, "repeats", value);
  }

  public ProducerOptions withPrivate(boolean value) {
    return Records.replaceComponent(this, "isPrivate", value);
  }

  public ProducerOptions withDisablesPacing(boolean value) {
    return Records.replaceComponent(this, "disablesPacing", value);
  }
}
