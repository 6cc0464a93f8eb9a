package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import java.util.List;

/**
 * The inputs from which windows were computed.
 *
 * @param snapshotId the run's snapshot; for a live run, the id of the chain prefixes that it read
 * @param silentProducers the feed producers that were silent at the windows' as-of times, and
 *     {@link #UNKNOWN_PRODUCERS} if there can be others
 */
public record InputState(ContentHash snapshotId, List<String> silentProducers) {
  public static final String UNKNOWN_PRODUCERS = "(unknown)";

  public InputState withUnknownSilence() {
    return new InputState(snapshotId, List.of(UNKNOWN_PRODUCERS));
  }
}
