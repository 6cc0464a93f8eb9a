package io.fenceline.gateway.results;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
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

  /** Returns the distinct {@code names}, or all outputs if there are none. */
  List<String> selectColumns(List<String> names) {
    List<String> unknownNames = names.stream().filter(name -> !columns.contains(name)).toList();
    if (!unknownNames.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has no output '%s'. %s"
              .formatted(
                  reference,
                  unknownNames.getFirst(),
                  Suggestions.suggestOneOf(unknownNames.getFirst(), columns, "outputs")));
    }
    return names.isEmpty() ? columns : names.stream().distinct().toList();
  }

  /** Returns a time after which {@code window} is the first to end, or null before the schedule. */
  @Nullable Instant findTimeBefore(long window) {
    Instant end = WindowResolver.findWindowEnd(schedule, window);
    // The previous window's end is preferred, because an early close can move this one's.
    return end == null
        ? null
        : Objects.requireNonNullElseGet(
            WindowResolver.findWindowEnd(schedule, window - 1),
            () -> end.minusNanos(schedule.getWindowDuration()));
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
