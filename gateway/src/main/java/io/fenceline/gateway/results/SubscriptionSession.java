package io.fenceline.gateway.results;

import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.client.runs.Run;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one subscription on its own thread. It pulls from the gate at the speed of its connection
 * and shares no queue, so a slow subscriber delays only itself.
 *
 * <p>Invariant: each window sent is the successor of the one before.
 */
final class SubscriptionSession {

  private static final int PAGE_SIZE = 64;
  private static final int BUFFER_BYTE_COUNT = 128 << 10;

  /** The limit on open requests covers a decoded window up to this size. */
  private static final int MAX_UNRESERVED_BYTE_COUNT = 256 << 10;

  private final GateClient gate;
  private final FlowClient flows;
  private final WindowReader reader;
  private final StreamPoller poller;
  private final String reference;
  private final ResultSource source;
  private final @Nullable AliasFollower alias;
  private final ResultApi.SubscribeRequest request;
  private final RowSelection selection;
  private final KeySelector keySelector;
  private final List<String> columns;
  private final SourceResolver sources;
  private final Runnable calendarCheck;
  private final LongFunction<Optional<RunStatus>> streamFinder;
  private final long endWindow;
  private RunStatus followedRun;
  private long nextWindow;
  private Runnable accessCheck = () -> {};

  /** With an {@code alias}, {@code source} is the version from which a subscription starts. */
  SubscriptionSession(
      GateClient gate,
      FlowClient flows,
      WindowReader reader,
      StreamPoller poller,
      String reference,
      ResultSource source,
      @Nullable AliasFollower alias,
      ResultApi.SubscribeRequest request,
      SourceResolver sources) {
    this.sources = sources;
    streamFinder = sources.createStreamFinder(source);
    followedRun = source.run();
    calendarCheck = sources.createCalendarCheck(source, request);
    this.reference = reference;
    this.alias = alias;
    this.gate = gate;
    this.flows = flows;
    this.reader = reader;
    this.poller = poller;
    this.source = source;
    this.request = request;
    WindowRange requested =
        WindowResolver.selectWindows(source.schedule(), request.after(), request.to());
    nextWindow = Math.max(requested.start(), findFirstWindow());
    if (request.after() == null) {
      nextWindow = Math.max(nextWindow, source.scope().start());
    }
    endWindow = requested.end();
    selection = RowSelection.ofKeys(request.key());
    keySelector = new KeySelector(request.key());
    columns = source.selectColumns(request.column());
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
  private boolean coversAllRuns() {
    return source.isFlowVersion() && source.run().mode() != RunMode.LIVE;
  }

  ResultSource getSource() {
    return source;
  }

  @Nullable Instant getAfter() {
    return request.after();
  }

  SubscriptionEvent.Start describeStart() {
    return new SubscriptionEvent.Start(reference, findResumeTime(), source.getFlowId(), columns);
  }

  private interface WindowSender {
    void sendWindows(WindowSubscriber events) throws IOException;
  }

  void serveSubscriber(HttpCall call) throws IOException {
    serveEvents(call, events -> sendPublications(call, events));
  }

  void servePreview(HttpCall call, PreviewReader preview) throws IOException {
    accessCheck = call::recheckAccessIfDue;
    serveEvents(
        call,
        events ->
            preview.readWindows(
                selection,
                (blob, window) -> sendWindow(events, source, blob, window),
                hasTimedOut -> {
                  if (hasTimedOut) {
                    events.writeHeartbeat();
                  }
                  events.flushEvents();
                  call.recheckAccess();
                }));
  }

  private void serveEvents(HttpCall call, WindowSender sender) throws IOException {
    OutputStream body = call.openEventBody(EventWriter.getMediaType(request));
    if (request.stopAtCursor() || source.run().mode() != RunMode.LIVE) {
      // Each window would otherwise cost a system call. A live one is flushed alone anyway.
      body = new BufferedOutputStream(body, BUFFER_BYTE_COUNT);
    }
    try (var events = new EventWriter(body, request, columns, TimeSource.SYSTEM)) {
      events.writeStart(describeStart());
      events.flushEvents();
      try {
        sender.sendWindows(events);
        events.writeEnd();
      } catch (FencelineException e) {
        events.writeEvent(
            SubscriptionEvent.ofError(ErrorResponse.of(e.getErrorCode(), e.getMessage())));
      }
      events.flushEvents();
    }
  }

  void sendPublications(Caller call, WindowSubscriber events) throws IOException {
    accessCheck = call::recheckAccessIfDue;
    if (request.stopAtCursor()) {
      for (ResultSource version : alias == null ? List.of(source) : alias.readPublishedVersions()) {
        reader.readWindows(
            version.getFlowId(),
            reader.streamPublications(version, request.after(), request.to()),
            selection,
            (blob, window) -> sendWindow(events, version, blob, window));
      }
      return;
    }
    if (alias != null) {
      followAlias(call, events, alias);
    } else {
      sendEarlierRuns(events);
      followRun(call, events);
    }
    Instant to = request.to();
    if (to != null && nextWindow > source.schedule().getLastWindow()) {
      sources.checkCalendarEnd(source, to);
      calendarCheck.run();
    }
  }

  /** Pins the default start of a flow's subscription, which a newer live run would move. */
  private @Nullable Instant findResumeTime() {
    return request.after() != null || request.stopAtCursor() || nextWindow >= endWindow
        ? request.after()
        : source.findTimeBefore(nextWindow);
  }

  /** Bridges from a subscriber's last window to the start of the flow's current stream. */
  private void sendEarlierRuns(WindowSubscriber events) throws IOException {
    long runStart = Math.min(endWindow, source.run().windows().start());
    if (nextWindow < runStart && !followRunningStream()) {
      sendPublishedWindows(events, runStart);
      if (nextWindow == runStart || !followRunningStream()) {
        checkNoGapBefore(runStart);
      }
    }
  }

  /** Returns whether a stream of the version is publishing the next window, and then follows it. */
  private boolean followRunningStream() {
    Optional<RunStatus> stream = streamFinder.apply(nextWindow);
    followedRun = stream.orElse(followedRun);
    return stream.isPresent();
  }

  /** Returns whether another stream has ended at the next window, and then follows it. */
  private boolean followLastStream() {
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
   * Returns whether other runs of the version continue where the followed one has ended or lags.
   */
  private boolean continueWithOtherRuns(WindowSubscriber events) throws IOException {
    if (source.isFlowVersion()) {
      sendPublishedWindows(events, Math.min(findNextGap().start(), endWindow));
    }
    return nextWindow >= endWindow
        || followRunningStream()
        || (coversAllRuns() && followBoundedRun());
  }

  /**
   * Returns whether a batch run or replay of the owner has the next window, and then follows it.
   */
  private boolean followBoundedRun() {
    Optional<RunStatus> run =
        flows.getFlowState(source.getFlowId(), new WindowRange(0, 0)).runs().stream()
            .map(RunningRun::status)
            .filter(each -> source.isOwnRun(each) && each.windows().contains(nextWindow))
            .max(Comparator.comparingLong(RunStatus::cursor));
    followedRun = run.orElse(followedRun);
    return run.isPresent();
  }

  /** Returns the next unpublished windows, whose end is unbounded if no later one is published. */
  private WindowRange findNextGap() {
    return flows
        .getFlowState(source.getFlowId(), WindowRange.startingAt(nextWindow))
        .gaps()
        .getFirst();
  }

  /** Throws if a gap precedes the version's newest stream or the requested end. */
  private void checkNoGapBeforeEnd() {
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

  private void followRun(Caller call, WindowSubscriber events) throws IOException {
    boolean isCurrent = false;
    while (nextWindow < endWindow) {
      RunPage page = readNextPage();
      sendContiguousWindows(events, source, page.publications().stream());
      if (page.state() != RunState.RUNNING
          && nextWindow >= page.cursor()
          && nextWindow < endWindow
          && !continueWithOtherRuns(events)) {
        if (nextWindow > page.cursor() && followLastStream()) {
          continue;
        }
        finishRun(events, page);
        checkNoGapBeforeEnd();
        return;
      }
      if (page.state() == RunState.RUNNING && page.cursor() < nextWindow) {
        continueWithOtherRuns(events);
      }
      if (page.publications().isEmpty()) {
        events.writeHeartbeat();
      }
      events.flushEvents();
      if (isCurrent && followedRun.mode() == RunMode.LIVE) {
        poller.recordDelivery(page.publications());
      }
      isCurrent = nextWindow >= page.cursor();
      call.recheckAccess();
      calendarCheck.run();
    }
  }

  /** An alias outlasts its runs, so only the requested end ends its subscription. */
  private void followAlias(Caller call, WindowSubscriber events, AliasFollower follower)
      throws IOException {
    while (nextWindow < endWindow) {
      AliasFollower.Page page =
          follower.readPage(new WindowRange(nextWindow, endWindow), EventWriter.HEARTBEAT_INTERVAL);
      sendContiguousWindows(events, page.version(), page.publications().stream());
      if (page.publications().isEmpty()) {
        events.writeHeartbeat();
      }
      events.flushEvents();
      call.recheckAccess();
      calendarCheck.run();
    }
  }

  /** Throws the outcome of a run that failed or was cancelled, unless later runs completed it. */
  private void finishRun(WindowSubscriber events, RunPage lastPage) throws IOException {
    if (coversAllRuns()) {
      sendPublishedWindows(events, endWindow);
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

  private RunPage readNextPage() {
    RunId runId = followedRun.runId();
    var windows = new WindowRange(nextWindow, endWindow);
    if (!canJoinPoll()) {
      return gate.readRun(runId, windows, PAGE_SIZE, EventWriter.HEARTBEAT_INTERVAL);
    }
    return poller
        .awaitPage(
            new ReadRun(runId, windows, PAGE_SIZE, EventWriter.HEARTBEAT_INTERVAL.toMillis()))
        .orElseGet(() -> gate.readRun(runId, windows, PAGE_SIZE, Duration.ZERO));
  }

  /** A stream publishes only after an as-of time, so until then a later poll costs no lag. */
  private boolean canJoinPoll() {
    return followedRun.mode() == RunMode.LIVE
        && nextWindow < source.schedule().getLastWindow()
        && (double) source.schedule().getAsOfTime(nextWindow) - TimeSource.SYSTEM.getWallNanos()
            > 2 * StreamPoller.JOIN_DELAY.toNanos();
  }

  private void sendPublishedWindows(WindowSubscriber events, long end) throws IOException {
    sendContiguousWindows(
        events,
        source,
        gate.streamPublications(source.getFlowId(), new WindowRange(nextWindow, end)));
  }

  private void sendContiguousWindows(
      WindowSubscriber events, ResultSource version, Stream<Publication> publications)
      throws IOException {
    reader.readWindows(
        version.getFlowId(),
        publications,
        selection,
        (blob, window) -> {
          checkNoGapBefore(window);
          sendWindow(events, version, blob, window);
          nextWindow++;
        });
  }

  private void sendWindow(
      WindowSubscriber events, ResultSource version, ResultBlob blob, long window)
      throws IOException {
    accessCheck.run();
    ResultBlob.Entry entry = blob.getEntry(window);
    int rowCount =
        request.key().isEmpty()
            ? entry.rowCount()
            : Math.min(entry.rowCount(), request.key().size());
    long byteCount = rowCount * events.getBytesPerRow();
    MemoryBudget memory = reader.selectMemory(byteCount);
    var reserved = new AtomicLong(byteCount > MAX_UNRESERVED_BYTE_COUNT ? byteCount : 0);
    if (reserved.get() > 0) {
      memory.acquireBytes(reserved.get(), MemoryBudget.Priority.LIVE);
    }
    // The write can block for long, and needs only the encoded rows.
    LongConsumer shrinkReservation =
        neededByteCount -> {
          if (neededByteCount < reserved.get()) {
            memory.releaseBytes(reserved.getAndSet(neededByteCount) - neededByteCount);
          }
        };
    try {
      events.writeWindow(
          keySelector.selectRows(blob.readWindow(window, columns)),
          entry.contentHash(),
          alias == null ? null : version.reference(),
          shrinkReservation);
    } finally {
      shrinkReservation.accept(0);
    }
  }

  private void checkNoGapBefore(long window) {
    if (window != nextWindow) {
      throw source.createGapError(nextWindow, window - 1);
    }
  }
}
