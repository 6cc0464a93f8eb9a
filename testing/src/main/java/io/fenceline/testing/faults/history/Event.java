package io.fenceline.testing.faults.history;

import io.fenceline.core.Polymorphic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: what a client sent and received. Times are nanoseconds since the Unix
 * epoch, and a range of windows is those that end in (from, to].
 */
@Polymorphic
public sealed interface Event {
  record Import(Span span, String dataset, List<Version> versions) implements Event {}

  record ProducerOpen(
      Span span, String producerId, String sessionId, long fenceToken, long nextSequence)
      implements Event {}

  /** The first of {@code versions} is a new record, whose id identifies the batch. */
  record Append(
      Span span,
      String dataset,
      String producerId,
      long fenceToken,
      long sequence,
      List<Version> versions,
      Outcome outcome,
      long knownTime)
      implements Event {
    public long getBatchId() {
      return versions.getFirst().recordId();
    }
  }

  record Seal(Span span, String dataset, String snapshotId, long frontier, long rowCount)
      implements Event {}

  /** A dataset's versions in append order, read after the last write. */
  record Export(String dataset, List<Version> versions) implements Event {}

  /**
   * {@code publishedThrough} is {@code from} before the first window. A live run has no {@code to}.
   */
  record RunStatus(
      Span span,
      String idempotencyKey,
      String runId,
      FlowSpec flow,
      String mode,
      long from,
      @Nullable Long to,
      String state,
      long publishedThrough,
      @Nullable Long finishTime,
      String error)
      implements Event {
    public boolean hasSucceeded() {
      return state.equals("succeeded");
    }
  }

  /** The expressions that a run shares with other flows. */
  record SharedColumns(String runId, List<String> expressions) implements Event {}

  /** The runs that have recomputed evicted windows for a read. */
  record Recomputations(int runCount) implements Event {}

  record HashesRead(
      Span span,
      String runId,
      FlowSpec flow,
      long from,
      long to,
      List<Long> windowEnds,
      List<String> hashes)
      implements Event {}

  /** A download of windows that the run had reported as published. */
  record RowsRead(String runId, FlowSpec flow, long from, long to, List<ResultRow> rows)
      implements Event {}

  /** A window that the run's subscriber received. */
  record Delivery(
      Span span, String runId, FlowSpec flow, long windowEnd, String hash, List<ResultRow> rows)
      implements Event {}

  record SubscriptionEnd(String runId) implements Event {}

  record Attempt(
      String runId,
      FlowSpec flow,
      long taskId,
      String kind,
      long fenceToken,
      @Nullable Long firstWindowEnd,
      @Nullable Long lastWindowEnd,
      @Nullable Long renewalTime,
      @Nullable Long endTime,
      @Nullable Long abandonTime,
      String outcome,
      List<String> rejectedWrites)
      implements Event {
    public boolean isFenced() {
      return List.of("expired", "revoked", "superseded").contains(outcome);
    }
  }

  record Provenance(
      FlowSpec flow, long windowEnd, String hash, String runId, long fenceToken, long commitTime)
      implements Event {}

  /** An interval of seconds in which a gate shard had no quorum. */
  record Outage(Span span) implements Event {}

  /** The end of the last fault, and the live runs that had subscribers then. */
  record FaultsEnd(long time, List<String> streamRunIds) implements Event {}

  /** A response with status 500, after which the client repeated the request. */
  record ServerError(String request, String message) implements Event {}

  /** A client got an answer that the protocol does not allow, or none within its retry timeout. */
  record ClientFailure(String message) implements Event {}

  /** The cluster's counters; the last event of a complete history. */
  record Counters(long commitCount, long staleTokenRejectionCount, long hashMismatchCount)
      implements Event {}
}
