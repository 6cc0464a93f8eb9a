package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.CommitSharedBlob;
import io.fenceline.protocol.gate.GateCommand.EvictWindows;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RollUp;
import io.fenceline.protocol.gate.GateCommand.SliceCommit;
import io.fenceline.protocol.gate.GateCommand.SliceOutcome;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.state.LogTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Checks each accepted write against its own model of leases and cursors. The model is built from
 * the order and times of the logged requests, and shares no code with the state machines.
 */
final class LogChecker {
  private record Token(GroupId groupId, long fenceToken) {
    static Token of(BlobId blobId) {
      return new Token(blobId.groupId(), blobId.fenceToken());
    }
  }

  private record FlowWindows(ContentHash flowId, WindowRange windows) {}

  private final Violations violations;
  private final Set<Token> endedTokens = new HashSet<>();

  /** An upper bound of each token's expiry: 10 s after its last renewal, or after its first use. */
  private final Map<Token, Long> expiryNanos = new HashMap<>();

  private final Map<String, Token> producerTokens = new HashMap<>();
  private final Map<Lease, Assignment> assignments = new HashMap<>();
  private final Map<RunId, RunSpec> loggedSpecs = new HashMap<>();
  private final Map<ContentHash, NavigableSet<Long>> committedWindows = new HashMap<>();
  private final Set<BlobId> committedBlobIds = new HashSet<>();
  private final Map<BlobRef, Boolean> sliceOutcomes = new HashMap<>();

  /** The slices that publications refer to. The gate forgets the outcome of the others. */
  private final Map<BlobRef, FlowWindows> referencedSlices = new HashMap<>();

  private final Set<String> appendedBatches = new HashSet<>();

  LogChecker(Violations violations) {
    this.violations = violations;
  }

  void observeAssignment(Assignment assignment) {
    assignments.put(assignment.lease(), assignment);
    RunSpec logged = loggedSpecs.get(assignment.run().runId());
    violations.check(
        logged != null && Arrays.equals(logged.metadata(), assignment.run().metadata()),
        Invariant.ASSIGNMENT_HAS_LOGGED_SPEC,
        "%s has a spec that was not logged first",
        assignment.lease());
  }

  /**
   * Observes a blob's arrival at a store, and returns the check to run if the store signs for it.
   */
  Runnable observeStaging(BlobId blobId) {
    boolean hasEnded = endedTokens.contains(Token.of(blobId));
    return () ->
        violations.check(
            !hasEnded, Invariant.STALE_TOKEN_IS_REJECTED, "A store signed for %s", blobId);
  }

  void observeGateEntry(GroupId groupId, GateEntry entry, Object reply, LogTime time) {
    switch (entry) {
      case GateEntry.Dispatch dispatch ->
          dispatch
              .revocations()
              .forEach(revocation -> endedTokens.add(new Token(groupId, revocation.fenceToken())));
      case GateEntry.Renewal(RenewLeases request) ->
          request
              .fenceTokens()
              .forEach(fenceToken -> renewToken(new Token(groupId, fenceToken), time));
      case GateEntry.Command(SubmitRun(RunSpec spec, _)) ->
          loggedSpecs.putIfAbsent(spec.runId(), spec);
      case GateEntry.Command(FailAttempt failure) ->
          endedTokens.add(new Token(groupId, failure.lease().fenceToken()));
      case GateEntry.Command(CommitOutput commit) -> observeCommit(commit, time);
      case GateEntry.VerifiedCommit(CommitOutput commit) -> observeCommit(commit, time);
      case GateEntry.Command(CommitSharedBlob commit) ->
          observeSharedBlob(commit, (List<?>) reply, time);
      case GateEntry.Command(CommitRollUps commit) -> observeRollUps(commit, time);
      case GateEntry.Command(EvictWindows eviction) -> {
        observeBlob(eviction.hashBlob().blobId(), time);
        forgetSlices(eviction.flowId(), eviction.windows());
      }
      default -> {}
    }
  }

  void observeCatalogEntry(CatalogEntry entry, Object reply, LogTime time) {
    if (reply instanceof ProducerInfo producer) {
      var token = new Token(GroupId.CATALOG, producer.lease().fenceToken());
      Token previous = producerTokens.put(producer.producerId(), token);
      if (previous != null && !previous.equals(token)) {
        endedTokens.add(previous);
      }
      renewToken(token, time);
    } else if (entry instanceof CatalogEntry.Command(AppendBatch batch)
        && appendedBatches.add(batch.producerId() + "/" + batch.sequence())) {
      observeBlob(batch.segment().blob().blobId(), time);
      renewToken(new Token(GroupId.CATALOG, batch.fenceToken()), time);
    }
  }

  boolean wasCommitted(BlobRef blob) {
    return blob.offset() == null
        ? committedBlobIds.contains(blob.blobId())
        : sliceOutcomes.getOrDefault(blob, false);
  }

  /** Counts the slices with the given outcome in blobs that have another, committed slice. */
  long countSharedSlices(boolean isCommitted) {
    List<BlobId> blobIds =
        sliceOutcomes.keySet().stream().filter(this::wasCommitted).map(BlobRef::blobId).toList();
    return sliceOutcomes.keySet().stream()
        .filter(slice ->
            wasCommitted(slice) == isCommitted
                && Collections.frequency(blobIds, slice.blobId()) > (isCommitted ? 1 : 0))
        .count();
  }

  NavigableSet<Long> copyCommittedWindows(ContentHash flowId, WindowRange windows) {
    return new TreeSet<>(getCommittedWindows(flowId).subSet(windows.start(), windows.end()));
  }

  private void observeCommit(CommitOutput commit, LogTime time) {
    for (OutputPart part : commit.parts()) {
      observeBlob(part.blob().blobId(), time);
      observeWindows(commit.lease(), part.windows());
    }
  }

  private void observeSharedBlob(CommitSharedBlob commit, List<?> outcomes, LogTime time) {
    List<BlobRef> sliceRefs = commit.listSliceRefs();
    for (int index = 0; index < sliceRefs.size(); index++) {
      SliceCommit slice = commit.slices().get(index);
      boolean isCommitted = ((SliceOutcome) outcomes.get(index)).result() != null;
      Boolean firstOutcome = sliceOutcomes.putIfAbsent(sliceRefs.get(index), isCommitted);
      violations.check(
          firstOutcome == null || firstOutcome || !isCommitted,
          Invariant.STAGED_OUTPUT_IS_INVISIBLE,
          "%s was committed after its rejection",
          slice);
      violations.check(
          isCommitted || !referencedSlices.containsKey(sliceRefs.get(index)),
          Invariant.NO_UNEXPECTED_ERROR,
          "%s was rejected after its commit",
          slice);
      if (isCommitted && firstOutcome == null) {
        ContentHash flowId = getFlowId(slice.lease());
        if (copyCommittedWindows(flowId, slice.windows()).size()
            < slice.windows().getWindowCount()) {
          referencedSlices.put(sliceRefs.get(index), new FlowWindows(flowId, slice.windows()));
        }
        observeBlob(commit.blob().blobId(), time);
        violations.check(
            !isStale(new Token(slice.lease().groupId(), slice.lease().fenceToken()), time),
            Invariant.STALE_TOKEN_IS_REJECTED,
            "%s was committed",
            slice);
        observeWindows(slice.lease(), slice.windows());
      }
    }
  }

  private void observeRollUps(CommitRollUps commit, LogTime time) {
    for (RollUp rollUp : commit.rollUps()) {
      observeBlob(rollUp.blob().blobId(), time);
      forgetSlices(getFlowId(commit.lease()), rollUp.windows());
    }
  }

  private void forgetSlices(ContentHash flowId, WindowRange windows) {
    referencedSlices
        .values()
        .removeIf(slice ->
            slice.flowId().equals(flowId) && !slice.windows().intersect(windows).isEmpty());
  }

  private ContentHash getFlowId(Lease lease) {
    return requireNonNull(assignments.get(lease)).run().flow().flowId();
  }

  private void observeWindows(Lease lease, WindowRange range) {
    Assignment assignment = requireNonNull(assignments.get(lease));
    NavigableSet<Long> windows = getCommittedWindows(getFlowId(lease));
    long start = range.start();
    boolean isInOrder = start == assignment.windows().start() || windows.contains(start - 1);
    violations.check(
        isInOrder,
        Invariant.STREAM_HAS_NO_GAP,
        "%s published window %d before its predecessor",
        lease,
        start);
    LongStream.range(start, range.end()).forEach(windows::add);
  }

  private void observeBlob(BlobId blobId, LogTime time) {
    boolean isRepeat = !committedBlobIds.add(blobId);
    violations.check(
        isRepeat || !isStale(Token.of(blobId), time),
        Invariant.STALE_TOKEN_IS_REJECTED,
        "%s was committed",
        blobId);
  }

  private void renewToken(Token token, LogTime time) {
    if (!isStale(token, time)) {
      expiryNanos.put(token, time.elapsedNanos() + Lease.DURATION.toNanos());
    }
  }

  private boolean isStale(Token token, LogTime time) {
    return endedTokens.contains(token)
        || expiryNanos.computeIfAbsent(token, _ -> time.elapsedNanos() + Lease.DURATION.toNanos())
            <= time.elapsedNanos();
  }

  private NavigableSet<Long> getCommittedWindows(ContentHash flowId) {
    return committedWindows.computeIfAbsent(flowId, _ -> new TreeSet<>());
  }
}
