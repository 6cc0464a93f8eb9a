package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.RunId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An owner's last submissions under one flow name, which decide {@code NAME@latest}. It is the
 * value of a registry entry, in the encoding of {@link VersionedValues}.
 *
 * @param submissions newest first
 * @param maxSubmitTime the greatest submit time of all that were ever added
 */
public record SubmissionHistory(List<Entry> submissions, long maxSubmitTime) {
  public static final String NAMESPACE = "flow-submissions";
  private static final int MAX_SUBMISSION_COUNT = 8;

  public record Entry(ContentHash flowId, RunId runId) {}

  /** A name of a release before 0.6.0 has no entry, and gets {@code defaultSubmitTime}. */
  public static SubmissionHistory decode(Optional<RegistryEntry> stored, long defaultSubmitTime) {
    return stored
        .map(entry -> VersionedValues.decode(entry.value(), SubmissionHistory.class))
        .orElse(new SubmissionHistory(List.of(), defaultSubmitTime));
  }

  /** Returns whether {@code entry}, or a submission after {@code submitTime}, has been added. */
  public boolean hasReached(Entry entry, long submitTime) {
    // Shards have different clocks, so the recent submissions are recognized by their ids.
    return submitTime < maxSubmitTime || submissions.contains(entry);
  }

  /** Makes {@code entry} the newest submission, unless it is one of the recent ones. */
  public SubmissionHistory addEntry(Entry entry, long submitTime) {
    return submissions.contains(entry)
        ? this
        : new SubmissionHistory(
            Stream.concat(Stream.of(entry), submissions.stream())
                .limit(MAX_SUBMISSION_COUNT)
                .toList(),
            Math.max(maxSubmitTime, submitTime));
  }
}
