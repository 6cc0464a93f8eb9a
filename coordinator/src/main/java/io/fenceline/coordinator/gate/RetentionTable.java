package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which windows may be evicted. A flow has a record from its first run with a retention, or its
 * first pin, on.
 *
 * <p>Invariant: a window is evictable only if it is not pinned, and every run that covers it has a
 * retention that has ended. Confined to its state machine.
 */
final class RetentionTable {
  private record Expiry(WindowRange windows, long time) {}

  /** {@code expiries} has those of the flow's ended runs that had not passed at the last change. */
  private record FlowRetention(List<WindowRange> pinnedWindows, List<Expiry> expiries) {}

  private final RecordStore records;
  private final SplitBlobTable splitBlobs;
  private final Function<ContentHash, ActiveFlow> flows;

  RetentionTable(
      RecordStore records, SplitBlobTable splitBlobs, Function<ContentHash, ActiveFlow> flows) {
    this.splitBlobs = splitBlobs;
    this.records = records;
    this.flows = flows;
  }

  /** Call this before a new or retried run starts. */
  void addRun(RunSpec spec, LogTime time) {
    ContentHash flowId = spec.flow().flowId();
    if (spec.retentionNanos() != null) {
      pinWindows(flowId, new WindowRange(0, 0), time);
    } else if (pinsAtStart(spec, time) && findRetention(flowId).isPresent()) {
      pinWindows(flowId, spec.windows(), time);
    }
  }

  /** A stream or an on-seal run covers only the windows that it has reached when it ends. */
  private static boolean pinsAtEnd(RunSpec spec, LogTime time) {
    return (spec.isStream() || spec.windows().end() == WindowRange.UNBOUNDED_END)
        && time.policy().isAtLeast(FeatureLevel.RELEASE_0_7);
  }

  private static boolean pinsAtStart(RunSpec spec, LogTime time) {
    return !spec.isPreview() && !pinsAtEnd(spec, time);
  }

  /** Starts the retention of a run that has ended, or pins what it has reached. */
  void endRun(Run run, LogTime time) {
    if (pinsAtEnd(run.spec, time) && findRetention(run.getFlowId()).isPresent()) {
      pinWindows(run.getFlowId(), new WindowRange(run.windows.start(), run.getCursor()), time);
    }
    Long expireTime = run.findExpireTime();
    if (expireTime != null) {
      FlowRetention retention = findRetention(run.getFlowId()).orElseThrow();
      List<Expiry> expiries = new ArrayList<>(retention.expiries);
      expiries.removeIf(each ->
          each.time <= time.wallNanos()
              || (each.time <= expireTime && run.windows.contains(each.windows)));
      expiries.add(new Expiry(run.windows, expireTime));
      records.put(
          GateKeys.FLOW_RETENTIONS.add(run.getFlowId()),
          new FlowRetention(retention.pinnedWindows, expiries));
      records.put(createExpiryKey(run.spec.runId(), expireTime), run.spec.runId());
    }
  }

  void deleteExpiry(RunId runId, @Nullable Long expireTime) {
    if (expireTime != null) {
      records.delete(createExpiryKey(runId, expireTime));
    }
  }

  List<RunId> listExpiredRuns(long time, int maxCount) {
    return records.listRange(
        GateKeys.EXPIRING_RUNS, GateKeys.EXPIRING_RUNS.add(time), maxCount, RunId.class);
  }

  /** A flow's first record also pins what its earlier runs, which never expire, cover. */
  void pinWindows(ContentHash flowId, WindowRange windows, LogTime time) {
    FlowRetention retention =
        findRetention(flowId).orElseGet(() -> createRetention(flows.apply(flowId), time));
    WindowSet pinned = WindowSet.of(retention.pinnedWindows);
    pinned.add(windows);
    records.put(
        GateKeys.FLOW_RETENTIONS.add(flowId),
        new FlowRetention(pinned.listRanges(), retention.expiries));
  }

  boolean canExpire(ContentHash flowId, WindowRange windows) {
    return findRetention(flowId)
        .filter(each -> !WindowSet.of(each.pinnedWindows).contains(windows))
        .isPresent();
  }

  /** Returns the test of whether a publication can be evicted at {@code time}. */
  Predicate<Publication> createEvictionCheck(ActiveFlow flow, long time) {
    FlowRetention retention =
        findRetention(flow.flowId()).orElse(new FlowRetention(List.of(WindowRange.ALL), List.of()));
    WindowSet kept = WindowSet.of(retention.pinnedWindows);
    retention.expiries.stream()
        .filter(each -> each.time > time)
        .forEach(each -> kept.add(each.windows));
    addRunningWindows(flow, spec -> !spec.isPreview(), kept);
    return publication ->
        kept.countWindows(publication.windows()) == 0
            && (ownsBlob(publication) || splitBlobs.containsBlob(publication.blob()));
  }

  private static boolean ownsBlob(Publication publication) {
    Publication.Eviction eviction = publication.eviction();
    return eviction == null ? publication.isMergeable() : eviction.restoredOwner() != null;
  }

  private static FlowRetention createRetention(ActiveFlow flow, LogTime time) {
    WindowSet pinned = WindowSet.of(flow.publishedWindows().listRanges());
    addRunningWindows(flow, spec -> pinsAtStart(spec, time), pinned);
    return new FlowRetention(pinned.listRanges(), List.of());
  }

  private static void addRunningWindows(
      ActiveFlow flow, Predicate<RunSpec> filter, WindowSet target) {
    flow.runs().stream()
        .filter(run -> filter.test(run.spec))
        .forEach(run -> target.add(run.windows));
  }

  private Optional<FlowRetention> findRetention(ContentHash flowId) {
    return records.find(GateKeys.FLOW_RETENTIONS.add(flowId), FlowRetention.class);
  }

  private static Key createExpiryKey(RunId runId, long expireTime) {
    return GateKeys.EXPIRING_RUNS.add(expireTime).add(runId.text());
  }
}
