package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.GetGateStatistics;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.GateQuery.GetRunSpec;
import io.fenceline.protocol.gate.GateQuery.ListEvents;
import io.fenceline.protocol.gate.GateQuery.ListPublications;
import io.fenceline.protocol.gate.GateQuery.ListRuns;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Evaluates a {@link GateQuery} on a shard's state. Staged output is not part of that state. */
final class GateReader {
  private GateReader() {}

  static Object evaluateQuery(GateState state, GateQuery query) {
    return switch (query) {
      case GetRun get -> state.runs.requireRun(get.runId()).toStatus();
      case GetRunSpec get -> state.runs.requireRun(get.runId()).spec;
      case ListRuns list ->
          state.runs.listRuns(
              list.owner(), list.state(), list.beforeTime(), clampLimit(list.limit()));
      case GateQuery.ListOwnerRuns list -> state.runs.listOwnerRuns(list);
      case GateQuery.ListFailedStreams list -> state.runs.listFailedStreams(list.afterTime());
      case ListPublications list ->
          listPublications(state, list.flowId(), list.windows(), list.limit());
      case GateQuery.ListCheckpoints list ->
          CheckpointCommands.listCheckpoints(state, list.flowId());
      case ReadRun read -> readRun(state, read);
      case GateQuery.ReadFlow read -> readFlow(state, read);
      case GateQuery.GetFlowState get -> describeFlow(state, get.flowId(), get.windows());
      case GateQuery.ListExpiredRuns list ->
          state.retentions.listExpiredRuns(list.time(), clampLimit(list.limit())).stream()
              .map(runId -> state.runs.requireRun(runId).toStatus())
              .toList();
      case GateQuery.ListEvictable list -> EvictionCommands.listEvictable(state, list);
      case GateQuery.ListSupervisedRuns _ -> describeRuns(state.runs.streamSupervisedRuns());
      case GateQuery.GetRevertVersion _ -> state.reverts.getVersion();
      case ListEvents list ->
          state.history.listEvents(list.runId(), list.afterSequence(), clampLimit(list.limit()));
      case GetGateStatistics _ ->
          state.counters.toStatistics(
              countBy(state.leases.listLeases(), Lease::holder), state.runs.countRunningByOwner());
    };
  }

  /** Returns the flow for whose change {@code query} should wait, if its answer is not ready. */
  static Optional<ContentHash> findAwaitedFlow(GateState state, GateQuery query) {
    return switch (query) {
      case GetRun get -> state.runs.findRunningRun(get.runId()).map(Run::getFlowId);
      case ReadRun read ->
          state
              .runs
              .findRunningRun(read.runId())
              .filter(run ->
                  !run.windows.intersect(read.windows()).isEmpty()
                      && findReadableWindows(run, read).isEmpty())
              .map(Run::getFlowId);
      case GateQuery.ReadFlow read ->
          Optional.of(read.flowId()).filter(_ -> findContiguousWindows(state, read).isEmpty());
      default -> Optional.empty();
    };
  }

  static long getWaitNanos(GateQuery query) {
    long waitMillis =
        switch (query) {
          case GetRun get -> get.waitMillis();
          case ReadRun read -> read.waitMillis();
          case GateQuery.ReadFlow read -> read.waitMillis();
          default -> 0;
        };
    return Math.clamp(waitMillis, 0, GateQuery.MAX_WAIT.toMillis()) * Times.MILLISECOND;
  }

  private static GateQuery.FlowState describeFlow(
      GateState state, ContentHash flowId, WindowRange windows) {
    ActiveFlow flow = state.loadFlow(flowId);
    return new GateQuery.FlowState(
        flow.getVisibleWindows().listGaps(windows),
        describeRuns(flow.runs().stream().filter(run -> !run.spec.isPreview())),
        state.uncheckedWindows.containsAny(flowId, windows),
        flow.publishedWindows().listGaps(windows),
        state.retentions.canExpire(flowId, windows));
  }

  private static RunPage readRun(GateState state, ReadRun read) {
    Run run = state.runs.requireRun(read.runId());
    WindowRange windows = findReadableWindows(run, read);
    List<Publication> publications =
        listPublications(state, run.getFlowId(), windows, read.limit());
    long nextWindow =
        publications.isEmpty() ? windows.start() : publications.getLast().windows().end();
    return new RunPage(publications, nextWindow, run.getCursor(), run.state, run.failure);
  }

  private static List<Publication> readFlow(GateState state, GateQuery.ReadFlow read) {
    return listPublications(
        state, read.flowId(), findContiguousWindows(state, read), GateQuery.MAX_PAGE_SIZE);
  }

  private static WindowRange findContiguousWindows(GateState state, GateQuery.ReadFlow read) {
    long start = read.windows().start();
    ActiveFlow flow = state.loadFlow(read.flowId());
    WindowSet readable =
        read.includesEvicted() ? flow.getVisibleWindows() : flow.publishedWindows();
    return read.windows().intersect(new WindowRange(start, readable.findFirstAbsent(start)));
  }

  private static List<GateQuery.RunningRun> describeRuns(Stream<Run> runs) {
    return runs.map(
            run -> new GateQuery.RunningRun(run.toStatus(), run.isBlocked(), run.retryCount))
        .toList();
  }

  private static WindowRange findReadableWindows(Run run, ReadRun read) {
    return new WindowRange(run.windows.start(), run.getCursor()).intersect(read.windows());
  }

  private static List<Publication> listPublications(
      GateState state, ContentHash flowId, WindowRange windows, int limit) {
    return state
        .publications
        .listPublications(flowId, windows.intersect(WindowRange.ALL), clampLimit(limit))
        .stream()
        .map(publication -> publication.clipTo(windows))
        .toList();
  }

  private static int clampLimit(int limit) {
    return Math.clamp(limit, 1, GateQuery.MAX_PAGE_SIZE);
  }

  private static <T, K> Map<K, Long> countBy(List<T> values, Function<T, K> getKey) {
    return values.stream().collect(Collectors.groupingBy(getKey, Collectors.counting()));
  }
}
