package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import org.jspecify.annotations.Nullable;

/**
 * A run's progress. Times are wall times in nanoseconds since the Unix epoch.
 *
 * @param windows ends at the cursor once a stream has been stopped
 * @param cursor the run has finished every window before this index; it never decreases
 * @param publishedWindowCount the finished windows: published, and verified if the run recomputes
 * @param computedWindowCount the finished windows that this run's own tasks computed
 * @param finishTime null while the run is running
 * @param stopTime null unless the run is a stream that was stopped before its last window
 * @param stoppedBy null too if release 0.3.0 or an earlier one stopped it
 * @param expireTime from when it no longer keeps its windows' bytes; null if it runs or never
 *     expires
 */
public record RunStatus(
    RunId runId,
    String owner,
    ContentHash flowId,
    @Nullable ContentHash snapshotId,
    RunMode mode,
    WindowRange windows,
    RunState state,
    long cursor,
    long publishedWindowCount,
    long computedWindowCount,
    long submitTime,
    @Nullable Long finishTime,
    @Nullable Long stopTime,
    @Nullable String stoppedBy,
    @Nullable RunFailure failure,
    byte[] metadata,
    @Nullable TaskTimes taskTimes,
    @Nullable Long expireTime) {

  /** Creates the status of a run that does not expire. */
  public RunStatus(
      RunId runId,
      String owner,
      ContentHash flowId,
      @Nullable ContentHash snapshotId,
      RunMode mode,
      WindowRange windows,
      RunState state,
      long cursor,
      long publishedWindowCount,
      long computedWindowCount,
      long submitTime,
      @Nullable Long finishTime,
      @Nullable Long stopTime,
      @Nullable String stoppedBy,
      @Nullable RunFailure failure,
      byte[] metadata,
      @Nullable TaskTimes taskTimes) {
    this(
        runId,
        owner,
        flowId,
        snapshotId,
        mode,
        windows,
        state,
        cursor,
        publishedWindowCount,
        computedWindowCount,
        submitTime,
        finishTime,
        stopTime,
        stoppedBy,
        failure,
        metadata,
        taskTimes,
        null);
  }

  /** Returns the number of windows; for an unbounded run, the number so far. */
  public long getWindowCount() {
    return windows.end() == WindowRange.UNBOUNDED_END
        ? publishedWindowCount
        : windows.getWindowCount();
  }
}
