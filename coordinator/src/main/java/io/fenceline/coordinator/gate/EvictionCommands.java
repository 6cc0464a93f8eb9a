package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Pins windows, and replaces the blobs of expired ones by their hashes. */
record EvictionCommands(GateState state) {
  static GateQuery.EvictablePage listEvictable(GateState state, GateQuery.ListEvictable query) {
    List<Publication> page =
        state.publications.listPublications(
            query.flowId(), query.windows(), GateQuery.MAX_PAGE_SIZE);
    return new GateQuery.EvictablePage(
        page.stream()
            .filter(
                state.retentions.createEvictionCheck(state.loadFlow(query.flowId()), query.time()))
            .toList(),
        page.size() < GateQuery.MAX_PAGE_SIZE
            ? query.windows().end()
            : page.getLast().windows().end());
  }

  Ack pinWindows(GateCommand.PinWindows command, LogTime time) {
    if (command.runId() != null) {
      Run run = state.runs.requireRun(command.runId());
      state.retentions.deleteExpiry(command.runId(), run.findExpireTime());
      run.isPinned = true;
      state.runs.saveRun(run);
    }
    state.retentions.pinWindows(command.flowId(), command.windows(), time);
    return Ack.INSTANCE;
  }

  Lease acquireLease(GateCommand.AcquireEvictionLease command, LogTime time) {
    String resource = BlobId.EVICTION_PREFIX + command.runId();
    state
        .leases
        .findLease(resource)
        .filter(lease -> lease.holder().equals(command.holder()))
        .ifPresent(lease -> state.leases.endLease(lease.fenceToken()));
    return state.leases.grantLease(resource, command.holder(), time);
  }

  Ack evictWindows(GateCommand.EvictWindows command, LogTime time) {
    if (state.blobs.isCommitted(command.lease(), command.hashBlob())) {
      return Ack.INSTANCE;
    }
    ActiveFlow flow = state.loadFlow(command.flowId());
    List<Publication> originals =
        listEvictable(flow, command.windows(), each -> each.eviction() == null, time);
    long windowCount = originals.stream().mapToLong(each -> each.windows().getWindowCount()).sum();
    if (originals.isEmpty()
        || windowCount != command.windows().getWindowCount()
        || state.tasks.findLeasedTask(command.lease().fenceToken()).isPresent()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Windows %s of flow %s are not covered exactly by expired publications"
              .formatted(command.windows(), command.flowId()));
    }
    state.blobs.commitBlobs(command.lease(), command.listBlobs(), time);
    state.leases.endLease(command.lease().fenceToken());
    Map<RunId, String> owners = new HashMap<>();
    for (Publication original : originals) {
      retireBlob(
          original,
          () ->
              owners.computeIfAbsent(
                  requireNonNull(original.provenance()).runId(),
                  runId -> state.runs.requireRun(runId).spec.owner()));
    }
    RunId sourceRunId = requireNonNull(originals.getFirst().provenance()).runId();
    state.publications.evictPublications(
        flow,
        originals,
        Publication.ofEvicted(
            command.windows(), command.hashBlob().toBlobRef(), sourceRunId, time.wallNanos()));
    return Ack.INSTANCE;
  }

  Ack evictRestoredWindows(GateCommand.EvictRestoredWindows command, LogTime time) {
    ActiveFlow flow = state.loadFlow(command.flowId());
    for (Publication restored :
        listEvictable(flow, command.windows(), each -> each.eviction() != null, time)) {
      Publication.Eviction eviction = requireNonNull(restored.eviction());
      retireBlob(restored, () -> requireNonNull(eviction.restoredOwner()));
      state.publications.evictPublications(
          flow,
          List.of(restored),
          Publication.ofEvicted(
              restored.windows(),
              requireNonNull(restored.provenanceBlob()),
              eviction.sourceRunId(),
              time.wallNanos()));
    }
    return Ack.INSTANCE;
  }

  private List<Publication> listEvictable(
      ActiveFlow flow, WindowRange windows, Predicate<Publication> filter, LogTime time) {
    return state
        .publications
        .listPublications(flow.flowId(), windows, GateQuery.MAX_PAGE_SIZE)
        .stream()
        .filter(filter)
        .filter(publication -> windows.contains(publication.windows()))
        .filter(state.retentions.createEvictionCheck(flow, time.wallNanos()))
        .toList();
  }

  /** Retires the publication's blob, unless another publication still has it. */
  private void retireBlob(Publication publication, Supplier<String> owner) {
    BlobRef blob = publication.blob();
    SplitBlobTable.Usage usage =
        state
            .splitBlobs
            .removeReference(blob)
            .orElseGet(() -> new SplitBlobTable.Usage(owner.get(), blob.byteCount(), 0));
    if (usage.referenceCount() == 0) {
      state.blobs.retireReference(blob);
      state.counters.resultBytesByOwner.merge(usage.owner(), -usage.byteCount(), Long::sum);
    }
  }
}
