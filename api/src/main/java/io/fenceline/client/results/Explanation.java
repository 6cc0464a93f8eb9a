package io.fenceline.client.results;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one key's values in one window came from.
 *
 * @param values the published values; all null if the window has no row for the key
 * @param runId the run that published the window, which can be earlier than the one asked about
 * @param silentProducers the feed producers that were silent at the as-of time
 * @param usesOtherKeys whether the flow also reads other keys' records, which are not listed
 * @param groupKeys after the statement {@code key}, the keys of the row's group, of which the first
 *     10 have {@code inputs}. Null if the window is too large for a gateway
 * @param isSilenceUnknown whether {@code silentProducers} can be incomplete, because a stream read
 *     the window's input more than a second after its as-of time
 */
public record Explanation(
    Instant windowEnd,
    Instant asOf,
    String key,
    Map<String, @Nullable Double> values,
    ContentHash contentHash,
    ContentHash flowId,
    FlowFiles flow,
    Map<String, Double> params,
    String runId,
    ContentHash snapshotId,
    String workerId,
    long fenceToken,
    Instant commitTime,
    List<String> silentProducers,
    boolean usesOtherKeys,
    List<InputUsage> inputs,
    @Nullable List<String> groupKeys,
    boolean isSilenceUnknown) {

  /**
   * The key's records in one input with event times in (from, to], the window's lookback. The lists
   * hold the newest records, up to the request's limit; the counts are complete.
   *
   * @param visibleVersions the version of each record that was current at the as-of time
   * @param laterVersions the revisions, cancellations and late records known after the as-of time,
   *     and the versions that only the dataset's current generation has
   * @param upstream for an input flow, the explanation of its newest visible window
   * @param releasedVersions the versions that were superseded by the as-of time, but that {@code
   *     first_release} or a state read at an earlier bar
   * @param isGenerationSuperseded whether a backfill, revert or restore has since replaced the
   *     generation that the value read
   * @param key whose records these are
   */
  public record InputUsage(
      String dataset,
      @Nullable Duration assumedKnownDelay,
      Instant from,
      Instant to,
      long visibleVersionCount,
      List<InputVersion> visibleVersions,
      long laterVersionCount,
      List<InputVersion> laterVersions,
      @Nullable Explanation upstream,
      long releasedVersionCount,
      List<InputVersion> releasedVersions,
      boolean isGenerationSuperseded,
      @Nullable String key) {
    public InputUsage withKey(@Nullable String value) {
      return Records.replaceComponent(this, "key", value);
    }
  }

  /** One version of a record. */
  public record InputVersion(
      Instant eventTime,
      long recordId,
      Instant knownTime,
      boolean deleted,
      Map<String, @Nullable Object> values) {}
}
