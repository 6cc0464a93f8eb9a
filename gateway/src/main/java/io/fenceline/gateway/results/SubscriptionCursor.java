package io.fenceline.gateway.results;

import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.Run;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's next window, and the run that is expected to publish it. Not thread-safe.
 *
 * <p>Invariant: the cursor advances by one window at a time.
 */
final class SubscriptionCursor {
  private final GateClient gate;
  private final FlowClient flows;
  private final SourceResolver sources;
  private final ResultSource source;
  private final ResultApi.SubscribeRequest request;
  private final LongFunction<Optional<RunStatus>> streamFinder;
  private final long endWindow;
  private RunStatus followedRun;
  private long nextWindow;

  SubscriptionCursor(
      GateClient gate,
      FlowClient flows,
      SourceResolver sources,
      ResultSource source,
      ResultApi.SubscribeRequest request) {
    this.gate = gate;
    this.flows = flows;
    this.sources = sources;
    this.source = source;
    this.request = request;
    streamFinder = sources.createStreamFinder(source);
    followedRun = source.run();
    WindowRange requested =
        WindowResolver.selectWindows(source.schedule(), request.after(), request.to());
    nextWindow = Math.max(requested.start(), findFirstWindow());
    if (request.after() == null) {
      nextWindow = Math.max(nextWindow, source.scope().start());
    }
    endWindow = requested.end();
  }

  private long findFirstWindow() {
    long runStart = source.run().windows().start();
    if (source.isFlowVersion() && (request.after() != null || request.stopAtCursor())) {
      return source.schedule().getFirstWindow();
    }
    if (!coversAllRuns()) {
      // A stream that waits for its start has not replaced the running one yet.
      long dueWindow = source.schedule().findLastSealedWindow(TimeSource.SYSTEM.getWallNanos()) + 1;
      return runStart > dueWindow
          ? streamFinder.apply(dueWindow).map(run -> run.windows().start()).orElse(runStart)
          : runStart;
    }
    var earlierWindows = new WindowRange(WindowRange.ALL.start(), runStart);
    return gate.streamPublications(source.getFlowId(), earlierWindows).findAny().isEmpty()
        ? runStart
        : Math.min(runStart, new PublishedRanges(gate, flows, List.of(source)).findOwnStart());
  }

  /** A version that never ran live names its first run, which need not hold all its windows. */
  boolean coversAllRuns() {
    return source.isFlowVersion() && source.run().mode() != RunMode.LIVE;
  }

  long getNextWindow() {
    return nextWindow;
  }

  long getEndWindow() {
    return endWindow;
  }

  boolean isAtEnd() {
    return nextWindow >= endWindow;
  }

  RunStatus getFollowedRun() {
    return followedRun;
  }

  void advanceWindow() {
    nextWindow++;
  }

  /** Pins the default start of a flow's subscription, which a newer live run would move. */
  @Nullable Instant findResumeTime() {
    return request.after() != null || request.stopAtCursor() || nextWindow >= endWindow
        ? request.after()
        : source.findTimeBefore(nextWindow);
  }

  /** Returns whether a stream of the version is publishing the next window, and then follows it. */
  boolean followRunningStream() {
    Optional<RunStatus> stream = streamFinder.apply(nextWindow);
    followedRun = stream.orElse(followedRun);
    return stream.isPresent();
  }

  /** Returns whether another stream has ended at the next window, and then follows it. */
  boolean followLastStream() {
    if (!source.isFlowVersion() || coversAllRuns()) {
      return false;
    }
    RunStatus run = sources.readCurrentRun(source);
    boolean isLast =
        run.cursor() >= nextWindow
            && run.windows().start() <= nextWindow
            && !run.runId().equals(followedRun.runId());
    followedRun = isLast ? run : followedRun;
    return isLast;
  }

  /**
   * Returns whether a batch run or replay of the owner has the next window, and then follows it.
   */
  boolean followBoundedRun() {
    Optional<RunStatus> run =
        flows.getFlowState(source.getFlowId(), new WindowRange(0, 0)).runs().stream()
            .map(RunningRun::status)
            .filter(each -> source.isOwnRun(each) && each.windows().contains(nextWindow))
            .max(Comparator.comparingLong(RunStatus::cursor));
    followedRun = run.orElse(followedRun);
    return run.isPresent();
  }

  /** Returns the next unpublished windows, whose end is unbounded if no later one is published. */
  WindowRange findNextGap() {
    return flows
        .getFlowState(source.getFlowId(), WindowRange.startingAt(nextWindow))
        .gaps()
        .getFirst();
  }

  /** Throws if a gap precedes the version's newest stream or the requested end. */
  void checkNoGapBeforeEnd() {
    RunStatus lastRun = streamFinder.apply(endWindow - 1).orElse(source.run());
    checkNoGapBefore(Math.max(nextWindow, Math.min(endWindow, lastRun.windows().start())));
    if (source.isFlowVersion() && request.to() != null) {
      WindowRange gap = findNextGap();
      if (gap.start() < endWindow && gap.end() < WindowRange.UNBOUNDED_END) {
        throw source.createGapError(gap.start(), gap.end() - 1);
      }
      if (coversAllRuns() && nextWindow < endWindow) {
        new PublishedRanges(gate, flows, List.of(source))
            .findUnfinishedRun(new WindowRange(nextWindow, endWindow))
            .map(PublishedRanges.UnfinishedRun::windows)
            .ifPresent(missing -> {
              throw source.createGapError(missing.start(), missing.end() - 1);
            });
      }
    }
  }

  void checkNoGapBefore(long window) {
    if (window != nextWindow) {
      throw source.createGapError(nextWindow, window - 1);
    }
  }

  /** Throws the outcome of a run that failed or was cancelled, unless later runs completed it. */
  void checkFinalOutcome(RunPage lastPage) {
    if (coversAllRuns()) {
      RunStatus firstRun = gate.getRun(source.run().runId());
      if (nextWindow >= followedRun.windows().end()) {
        if (nextWindow < firstRun.windows().end()) {
          checkOutcome(firstRun.runId(), firstRun.state(), firstRun.failure());
        }
        return;
      }
    }
    checkOutcome(followedRun.runId(), lastPage.state(), lastPage.failure());
  }

  private static void checkOutcome(RunId runId, RunState state, @Nullable RunFailure failure) {
    Run.checkOutcome(
        runId.text(),
        Run.State.valueOf(state.name()),
        failure == null ? null : ErrorResponse.of(failure.errorCode(), failure.message()));
  }
}
