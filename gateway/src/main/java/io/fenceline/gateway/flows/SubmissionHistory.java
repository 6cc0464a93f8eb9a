package io.fenceline.gateway.flows;

import io.fenceline.core.ContentHash;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An owner's last submissions under one flow name, which decide {@code NAME@latest}.
 *
 * @param submissions newest first
 * @param maxSubmitTime the greatest submit time of all that were ever added
 */
record SubmissionHistory(List<Entry> submissions, long maxSubmitTime) {
  static final String NAMESPACE = "flow-submissions";
  private static final int MAX_SUBMISSION_COUNT = 8;

  record Entry(ContentHash flowId, RunId runId) {}

  /** A name of a release before 0.6.0 has no entry, and gets {@code defaultSubmitTime}. */
  static SubmissionHistory decode(Optional<RegistryEntry> stored, long defaultSubmitTime) {
    return stored
        .map(entry -> VersionedRecords.decode(entry.value(), SubmissionHistory.class))
        .orElse(new SubmissionHistory(List.of(), defaultSubmitTime));
  }

  /** Returns whether {@code run}, or a later submission, has been added. */
  boolean hasReached(RunStatus run) {
    // Shards have different clocks, so the recent submissions are recognized by their ids.
    return run.submitTime() < maxSubmitTime
        || submissions.stream().anyMatch(entry -> entry.runId().equals(run.runId()));
  }

  /** Returns whether the newest submission is a later one of the definition of {@code run}. */
  boolean supersedes(RunStatus run) {
    return run.submitTime() < maxSubmitTime
        && !submissions.isEmpty()
        && submissions.getFirst().flowId().equals(run.flowId());
  }

  SubmissionHistory withRun(RunStatus run) {
    return new SubmissionHistory(
        Stream.concat(Stream.of(new Entry(run.flowId(), run.runId())), submissions.stream())
            .limit(MAX_SUBMISSION_COUNT)
            .toList(),
        Math.max(maxSubmitTime, run.submitTime()));
  }
}
