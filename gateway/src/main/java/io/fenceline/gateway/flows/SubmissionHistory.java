package io.fenceline.gateway.flows;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import java.util.stream.Stream;

/**
 * An owner's last submissions under one flow name, which decide {@code NAME@latest}.
 *
 * @param submissions newest first
 * @param maxSubmitTime the greatest submit time of all that were ever added
 */
record SubmissionHistory(List<Entry> submissions, long maxSubmitTime) {
  private static final String NAMESPACE = "flow-submissions";
  private static final int MAX_SUBMISSION_COUNT = 8;

  record Entry(ContentHash flowId, RunId runId) {}

  /** A name of a release before 0.6.0 has no entry, and gets {@code defaultSubmitTime}. */
  static SubmissionHistory read(CatalogClient catalog, String key, long defaultSubmitTime) {
    return catalog
        .findEntry(NAMESPACE, key)
        .map(entry -> VersionedRecords.decode(entry.value(), SubmissionHistory.class))
        .orElse(new SubmissionHistory(List.of(), defaultSubmitTime));
  }

  /** Returns whether {@code run}, or a later submission, has been added. */
  boolean hasReached(RunStatus run) {
    // Shards have different clocks, so the recent submissions are recognized by their ids.
    return run.submitTime() < maxSubmitTime
        || submissions.stream().anyMatch(entry -> entry.runId().equals(run.runId()));
  }

  /** Of concurrent submissions, the last to write becomes the newest. */
  RegistryEntry writeWithRun(CatalogClient catalog, String key, RunStatus run) {
    var history =
        new SubmissionHistory(
            Stream.concat(Stream.of(new Entry(run.flowId(), run.runId())), submissions.stream())
                .limit(MAX_SUBMISSION_COUNT)
                .toList(),
            Math.max(maxSubmitTime, run.submitTime()));
    return catalog.putEntry(
        NAMESPACE, key, VersionedRecords.encode(history), RegistryEntry.ANY_VERSION);
  }
}
