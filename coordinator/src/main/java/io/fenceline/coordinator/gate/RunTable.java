package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.GateQuery.ListOwnerRuns;
import io.fenceline.protocol.gate.GateQuery.OwnerRun;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All runs of a shard. Ended runs are only in the store. Running runs and their flows are on the
 * heap, and are stored when they end and by {@link #flushState}.
 */
final class RunTable {
  private static final int MAX_LISTED_FAILURE_COUNT = 10_000;

  private final RecordStore records;
  private final PublicationIndex publications;
  private final RunSpecTable specs;
  private final Map<RunId, Run> runningRuns = new HashMap<>();
  private final Map<ContentHash, ActiveFlow> activeFlows = new HashMap<>();
  private final Map<String, OwnerRuns> runsByOwner = new HashMap<>();
  private long opaqueByteCount;

  /** One owner's running runs, so that no submission visits those of all owners. */
  private static final class OwnerRuns {
    final Map<RunId, Run> runs = new HashMap<>();
    long opaqueByteCount;
  }

  RunTable(RecordStore records, PublicationIndex publications) {
    this.records = records;
    this.publications = publications;
    specs = new RunSpecTable(records);
    records
        .listPrefix(GateKeys.RUNNING_RUNS, Run.Stored.class)
        .forEach(stored -> indexRun(loadRun(stored)));
  }

  static long countOpaqueBytes(RunSpec spec) {
    return (long) spec.flow().definition().length + spec.metadata().length;
  }

  /** Returns the size of the definitions and metadata of the running runs. */
  long getOpaqueByteCount() {
    return opaqueByteCount;
  }

  long getOpaqueByteCount(String owner) {
    return getOwnerRuns(owner).opaqueByteCount;
  }

  int getRunningCount(String owner) {
    return getOwnerRuns(owner).runs.size();
  }

  Map<String, Long> countRunningByOwner() {
    Map<String, Long> counts = new HashMap<>();
    runsByOwner.forEach((owner, owned) -> counts.put(owner, (long) owned.runs.size()));
    return counts;
  }

  int getRunningCount() {
    return runningRuns.size();
  }

  Optional<Run> findRunningRun(RunId runId) {
    return Optional.ofNullable(runningRuns.get(runId));
  }

  Optional<Run> findRun(RunId runId) {
    return findRunningRun(runId)
        .or(() ->
            records
                .find(GateKeys.ENDED_RUNS.add(runId.text()), Run.Stored.class)
                .map(this::loadRun));
  }

  Run requireRun(RunId runId) {
    return findRun(runId).orElseThrow(runId::createNotFoundException);
  }

  Optional<ActiveFlow> findFlow(ContentHash flowId) {
    return Optional.ofNullable(activeFlows.get(flowId));
  }

  ActiveFlow getFlow(Run runningRun) {
    return requireNonNull(activeFlows.get(runningRun.getFlowId()));
  }

  Stream<Run> streamSupervisedRuns() {
    return runningRuns.values().stream().filter(run -> run.spec.supervision() != null);
  }

  /** Returns the running runs, oldest first. */
  List<Run> listRunningRuns() {
    return runningRuns.values().stream()
        .sorted(Comparator.comparingLong(run -> run.submitTime))
        .toList();
  }

  /**
   * Returns the newest runs submitted before {@code beforeTime} that match the non-null filters.
   */
  List<RunStatus> listRuns(
      @Nullable String owner, @Nullable RunState state, long beforeTime, int maxCount) {
    Stream<Run> running =
        (owner == null ? runningRuns : getOwnerRuns(owner).runs)
            .values().stream()
                .filter(
                    run -> (state == null || state == run.state) && run.submitTime < beforeTime);
    Stream<Run> ended =
        state == RunState.RUNNING
            ? Stream.empty()
            : streamEndedRuns(owner, state, beforeTime, maxCount);
    return Stream.concat(running, ended)
        .map(Run::toStatus)
        .sorted(Comparator.comparingLong(RunStatus::submitTime).reversed())
        .limit(maxCount)
        .toList();
  }

  List<OwnerRun> listOwnerRuns(ListOwnerRuns request) {
    Set<RunId> knownRunIds = new HashSet<>(request.knownRunIds());
    List<OwnerRun> listedRuns = new ArrayList<>();
    long byteCount = 0;
    for (Run run : getOwnerRuns(request.owner()).runs.values()) {
      RunStatus status = null;
      if (byteCount < ListOwnerRuns.MAX_METADATA_BYTE_COUNT
          && !knownRunIds.contains(run.spec.runId())) {
        status = run.toStatus();
        byteCount += status.metadata().length;
      }
      listedRuns.add(new OwnerRun(run.spec.runId(), run.windows, status));
    }
    return listedRuns;
  }

  private Stream<Run> streamEndedRuns(
      @Nullable String owner, @Nullable RunState state, long beforeTime, int maxCount) {
    Key prefix = createIndexPrefix(owner, state);
    return records
        .listRange(
            prefix.add(~beforeTime).getPrefixEnd(), prefix.getPrefixEnd(), maxCount, RunId.class)
        .stream()
        .map(this::requireRun);
  }

  List<RunStatus> listFailedStreams(long afterTime) {
    Key prefix = GateKeys.FAILED_STREAMS;
    return records
        .listRange(prefix, prefix.add(~afterTime), MAX_LISTED_FAILURE_COUNT, RunId.class)
        .stream()
        .map(runId -> requireRun(runId).toStatus())
        .toList();
  }

  Run insertRun(RunSpec spec, LogTime time) {
    specs.putSpec(spec, time.policy());
    var run = new Run(spec, time.wallNanos());
    indexRun(run);
    return run;
  }

  /** Stores a change of a run that may have ended. */
  void saveRun(Run run) {
    if (run.state != RunState.RUNNING) {
      records.put(GateKeys.ENDED_RUNS.add(run.spec.runId().text()), run.toStored());
    }
  }

  void flushState() {
    runningRuns.forEach(
        (runId, run) -> records.put(GateKeys.RUNNING_RUNS.add(runId.text()), run.toStored()));
    activeFlows.values().forEach(publications::savePublishedWindows);
  }

  void markEnded(Run run, RunState state, @Nullable RunFailure failure, LogTime time) {
    RunId runId = run.spec.runId();
    ActiveFlow flow = getFlow(run);
    flow.runs().remove(run);
    if (flow.runs().isEmpty()) {
      activeFlows.remove(flow.flowId());
      publications.savePublishedWindows(flow);
    }
    runningRuns.remove(runId);
    opaqueByteCount -= countOpaqueBytes(run.spec);
    OwnerRuns owned = getOwnerRuns(run.spec.owner());
    owned.runs.remove(runId);
    owned.opaqueByteCount -= countOpaqueBytes(run.spec);
    if (owned.runs.isEmpty()) {
      runsByOwner.remove(run.spec.owner());
    }
    run.state = state;
    run.failure = failure;
    run.finishTime = time.wallNanos();
    records.delete(GateKeys.RUNNING_RUNS.add(runId.text()));
    records.put(GateKeys.ENDED_RUNS.add(runId.text()), run.toStored());
    listIndexKeys(run).forEach(key -> records.put(key, runId));
    if (time.policy().indexesFailedStreams()) {
      findFailureKey(run).ifPresent(key -> records.put(key, runId));
    }
  }

  void markRunning(Run run) {
    listIndexKeys(run).forEach(records::delete);
    findFailureKey(run).ifPresent(records::delete);
    records.delete(GateKeys.ENDED_RUNS.add(run.spec.runId().text()));
    run.state = RunState.RUNNING;
    run.failure = null;
    run.finishTime = null;
    indexRun(run);
  }

  private OwnerRuns getOwnerRuns(String owner) {
    return Objects.requireNonNullElseGet(runsByOwner.get(owner), OwnerRuns::new);
  }

  private Run loadRun(Run.Stored stored) {
    return new Run(specs.getSpec(stored.runId()), stored);
  }

  private void indexRun(Run run) {
    ActiveFlow flow = activeFlows.computeIfAbsent(run.getFlowId(), publications::loadFlow);
    flow.runs().add(run);
    runningRuns.put(run.spec.runId(), run);
    opaqueByteCount += countOpaqueBytes(run.spec);
    OwnerRuns owned = runsByOwner.computeIfAbsent(run.spec.owner(), _ -> new OwnerRuns());
    owned.runs.put(run.spec.runId(), run);
    owned.opaqueByteCount += countOpaqueBytes(run.spec);
    if (run.spec.reusesPublications()) {
      run.finishedWindows = flow.publishedWindows();
    }
  }

  /** An ended run is indexed under each combination of filters, so that no listing scans. */
  private static List<Key> listIndexKeys(Run run) {
    return Stream.of(
            createIndexPrefix(null, null), createIndexPrefix(run.spec.owner(), null),
            createIndexPrefix(null, run.state), createIndexPrefix(run.spec.owner(), run.state))
        .map(prefix -> prefix.add(~run.submitTime))
        .toList();
  }

  private static Optional<Key> findFailureKey(Run run) {
    return Optional.ofNullable(run.finishTime)
        .filter(_ -> run.state == RunState.FAILED && run.spec.mode() == RunMode.LIVE)
        .map(finishTime -> GateKeys.FAILED_STREAMS.add(~finishTime).add(run.spec.runId().text()));
  }

  private static Key createIndexPrefix(@Nullable String owner, @Nullable RunState state) {
    return GateKeys.ENDED_RUN_INDEX
        .add(owner == null ? ContentHash.ZERO : ContentHash.of(owner))
        .add(state == null ? "" : state.name());
  }
}
