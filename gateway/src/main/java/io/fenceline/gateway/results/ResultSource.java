package io.fenceline.gateway.results;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a results request names.
 *
 * @param reference the run id, or the flow with its owner and exact version
 * @param run for a flow version: its newest live run, or else its first run
 * @param isFlowVersion whether the source has all the flow's published windows, whichever runs
 *     published them, instead of one run's windows before its cursor
 * @param scope for a version of an alias, the windows for which the alias names it; otherwise all
 */
record ResultSource(
    String reference,
    RunStatus run,
    boolean isFlowVersion,
    Schedule schedule,
    List<String> columns,
    WindowRange scope) {

  /** Returns the one of a reference's {@code versions} that has {@code window} in its scope. */
  static ResultSource findVersion(List<ResultSource> versions, long window) {
    return versions.stream().filter(each -> each.scope.contains(window)).findFirst().orElseThrow();
  }

  /** Returns the version that has the last window which ends by {@code time}. */
  static ResultSource findVersion(List<ResultSource> versions, Instant time) {
    return findVersion(versions, versions.getFirst().findWindow(time));
  }

  /** Returns the windows that end in (from, to], without those that a run has not finished. */
  WindowRange selectReadableWindows(@Nullable Instant from, @Nullable Instant to) {
    WindowRange requested = WindowResolver.selectWindows(schedule, from, to);
    WindowRange previewWindows = Previews.findPreviewWindows(run);
    if (previewWindows != null) {
      return requested.intersect(previewWindows);
    }
    return isFlowVersion
        ? requested.intersect(scope)
        : requested.intersect(new WindowRange(run.windows().start(), run.cursor()));
  }

  /** Returns the last {@code latestWindowCount} readable windows, or all if it is null. */
  WindowRange selectLatestWindows(
      @Nullable Instant from, @Nullable Instant to, @Nullable Integer latestWindowCount) {
    WindowRange windows = selectReadableWindows(from, to);
    if (latestWindowCount == null) {
      return windows;
    }
    Arguments.checkRange("latest_window_count", latestWindowCount, 1, Integer.MAX_VALUE);
    Arguments.checkArgument(
        !isFlowVersion, "latest_window_count needs a run id, because a flow version can have gaps");
    return windows.intersect(WindowRange.startingAt(windows.end() - latestWindowCount));
  }

  FencelineException createGapError(long firstWindow, long lastWindow) {
    return new FencelineException(
        ErrorCode.INVALID_STATE,
        "No run has published the windows of %s that end from %s to %s. Run the flow over them, or read the windows before or after them"
            .formatted(reference, getWindowEnd(firstWindow), getWindowEnd(lastWindow)));
  }

  ResultSource withScopeEnd(long end) {
    return withScope(new WindowRange(scope.start(), Math.max(scope.start(), end)));
  }

  ResultSource withScope(WindowRange newScope) {
    return new ResultSource(reference, run, isFlowVersion, schedule, columns, newScope);
  }

  /** Returns the last window that ends by {@code time}. */
  long findWindow(Instant time) {
    return schedule.findWindowAtOrBefore(Times.toNanos(time));
  }

  /** Returns whether the version's owner submitted {@code other} to publish under its name. */
  boolean isOwnRun(RunStatus other) {
    return other.owner().equals(run.owner())
        && Previews.findPreviewWindows(other) == null
        && RunMetadata.decode(other.metadata())
            .isSubmittedAs(RunMetadata.decode(run.metadata()).flowName());
  }

  boolean isPreview() {
    return Previews.findPreviewWindows(run) != null;
  }

  /** Returns this source, unless it is a preview. */
  ResultSource requirePublished() {
    Previews.checkNotPreview(run);
    return this;
  }

  Instant getWindowEnd(long window) {
    return Times.toInstant(schedule.getWindowEnd(window));
  }

  ContentHash getFlowId() {
    return run.flowId();
  }
}
