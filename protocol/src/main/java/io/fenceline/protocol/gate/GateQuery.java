package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.GroupRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The linearizable reads of a gate shard. */
public sealed interface GateQuery {
  /** The largest number of runs, publications or events in one reply. */
  int MAX_PAGE_SIZE = 1_000;

  /** The longest wait of a long poll. */
  Duration MAX_WAIT = Duration.ofSeconds(30);

  /** Returns a run's status once it has ended, or after {@code waitMillis}. */
  record GetRun(RunId runId, long waitMillis) implements GateQuery, RunRequest<RunStatus> {
    @Override
    public Duration getTimeout() {
      return RunRequest.super.getTimeout().plusMillis(waitMillis);
    }
  }

  /** Returns a run as it was submitted. */
  record GetRunSpec(RunId runId) implements GateQuery, RunRequest<RunSpec> {}

  /** Lists runs submitted before {@code beforeTime}, newest first. A null filter matches all. */
  record ListRuns(
      GroupId groupId, @Nullable String owner, @Nullable RunState state, long beforeTime, int limit)
      implements GateQuery, GroupRequest<List<RunStatus>> {}

  /**
   * Lists all of an owner's running runs. Only those outside {@code knownRunIds} have a status, and
   * only until the reply has {@link #MAX_METADATA_BYTE_COUNT}. Needs feature level RELEASE_0_7.
   */
  record ListOwnerRuns(GroupId groupId, String owner, List<RunId> knownRunIds)
      implements GateQuery, GroupRequest<List<OwnerRun>> {
    public static final int MAX_METADATA_BYTE_COUNT = 1 << 20;
  }

  /** An element of the reply to {@link ListOwnerRuns}. */
  record OwnerRun(RunId runId, WindowRange windows, @Nullable RunStatus status) {}

  /** Lists up to 10,000 streams that failed after {@code afterTime}, newest failure first. */
  record ListFailedStreams(GroupId groupId, long afterTime)
      implements GateQuery, GroupRequest<List<RunStatus>> {}

  /** Lists a flow's checkpoints in window order. */
  record ListCheckpoints(GroupId groupId, ContentHash flowId)
      implements GateQuery, GroupRequest<List<StoredCheckpoint>> {}

  /** Lists a flow's publications in window order, clipped to {@code windows}. There can be gaps. */
  record ListPublications(GroupId groupId, ContentHash flowId, WindowRange windows, int limit)
      implements GateQuery, GroupRequest<List<Publication>> {}

  /**
   * Lists the publications of a run that lie inside {@code windows} and before its cursor. If there
   * are none yet and the run is running, waits for them for up to {@code waitMillis}.
   */
  record ReadRun(RunId runId, WindowRange windows, int limit, long waitMillis)
      implements GateQuery, RunRequest<RunPage> {
    @Override
    public Duration getTimeout() {
      return RunRequest.super.getTimeout().plusMillis(waitMillis);
    }
  }

  /**
   * Contiguous publications, clipped to the requested windows, and the run's state at that moment.
   *
   * @param nextWindow the start of the next page
   */
  record RunPage(
      List<Publication> publications,
      long nextWindow,
      long cursor,
      RunState state,
      @Nullable RunFailure failure) {}

  /**
   * Lists a flow's contiguous publications from the start of {@code windows}, clipped to them. If
   * that window is not published, waits for it for up to {@code waitMillis}.
   *
   * @param includesEvicted otherwise an evicted window counts as not published
   */
  record ReadFlow(
      GroupId groupId,
      ContentHash flowId,
      WindowRange windows,
      long waitMillis,
      boolean includesEvicted)
      implements GateQuery, GroupRequest<List<Publication>> {
    @Override
    public Duration getTimeout() {
      return GroupRequest.super.getTimeout().plusMillis(waitMillis);
    }
  }

  /** Returns which of a flow's {@code windows} are not published, and who is publishing any. */
  record GetFlowState(GroupId groupId, ContentHash flowId, WindowRange windows)
      implements GateQuery, GroupRequest<FlowState> {}

  /**
   * {@code gaps} ascend, and {@code runs} are the flow's running runs, other than previews.
   *
   * @param hasUncheckedWindows whether any published one has not passed {@link
   *     FlowDescriptor#checksIntegers}, which is also true if the flow has no such check
   * @param unstored the gaps and the evicted windows, ascending
   * @param canExpire whether any of the windows can be evicted, now or later, unless it is pinned
   */
  record FlowState(
      List<WindowRange> gaps,
      List<RunningRun> runs,
      boolean hasUncheckedWindows,
      List<WindowRange> unstored,
      boolean canExpire) {
    /** Returns whether {@code window} is in a gap, and no run is going to publish it. */
    public boolean isStalled(long window) {
      return gaps.stream().anyMatch(gap -> gap.contains(window))
          && runs.stream().noneMatch(run -> run.status().windows().contains(window));
    }
  }

  /**
   * Lists the runs that have expired by {@code time} and may have windows to evict, oldest first.
   */
  record ListExpiredRuns(GroupId groupId, long time, int limit)
      implements GateQuery, GroupRequest<List<RunStatus>> {}

  /** Examines a page of the publications that intersect {@code windows}, as of {@code time}. */
  record ListEvictable(GroupId groupId, ContentHash flowId, WindowRange windows, long time)
      implements GateQuery, GroupRequest<EvictablePage> {}

  /** {@code publications} are not clipped. {@code nextWindow} is the start of the next page. */
  record EvictablePage(List<Publication> publications, long nextWindow) {}

  /** Lists the running runs that have a {@link Supervision}. */
  record ListSupervisedRuns(GroupId groupId) implements GateQuery, GroupRequest<List<RunningRun>> {}

  /** Returns the version of the shard's copy of the reverted generations. */
  record GetRevertVersion(GroupId groupId) implements GateQuery, GroupRequest<Long> {}

  /** {@code isBlocked} tells that the run gets no tasks yet. */
  record RunningRun(RunStatus status, boolean isBlocked, int retryCount) {}

  /** Lists the retained events after {@code afterSequence}, oldest first, of one run or of all. */
  record ListEvents(GroupId groupId, @Nullable RunId runId, long afterSequence, int limit)
      implements GateQuery, GroupRequest<List<AttemptEvent>> {}

  /** Returns a shard's counters and gauges. */
  record GetGateStatistics(GroupId groupId) implements GateQuery, GroupRequest<GateStatistics> {}
}
