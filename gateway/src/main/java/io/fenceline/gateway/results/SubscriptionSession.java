package io.fenceline.gateway.results;

import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one subscription on its own thread. It pulls from the gate at the speed of its connection
 * and shares no queue, so a slow subscriber delays only itself.
 *
 * <p>{@link SubscriptionCursor} selects the run to follow, and {@link WindowSender} delivers the
 * rows. Invariant: each window sent is the successor of the one before.
 */
final class SubscriptionSession {

  private static final int PAGE_SIZE = 64;
  private static final int BUFFER_BYTE_COUNT = 128 << 10;

  private final GateClient gate;
  private final WindowReader reader;
  private final StreamPoller poller;
  private final String reference;
  private final ResultSource source;
  private final @Nullable AliasFollower alias;
  private final ResultApi.SubscribeRequest request;
  private final RowSelection selection;
  private final List<String> columns;
  private final SourceResolver sources;
  private final Runnable calendarCheck;
  private final SubscriptionCursor cursor;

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
    calendarCheck = sources.createCalendarCheck(source, request);
    this.reference = reference;
    this.alias = alias;
    this.gate = gate;
    this.reader = reader;
    this.poller = poller;
    this.source = source;
    this.request = request;
    cursor = new SubscriptionCursor(gate, flows, sources, source, request);
    selection = RowSelection.ofKeys(request.key());
    columns = source.selectColumns(request.column());
  }

  ResultSource getSource() {
    return source;
  }

  @Nullable Instant getAfter() {
    return request.after();
  }

  SubscriptionEvent.Start describeStart() {
    return new SubscriptionEvent.Start(
        reference, cursor.findResumeTime(), source.getFlowId(), columns);
  }

  private interface EventSource {
    void writeEvents(WindowSubscriber events) throws IOException;
  }

  void serveSubscriber(HttpCall call) throws IOException {
    call.enableHandover();
    serveEvents(call, events -> sendPublications(call, events));
  }

  void servePreview(HttpCall call, PreviewReader preview) throws IOException {
    serveEvents(
        call,
        events -> {
          WindowSender sender = createSender(call, events);
          preview.readWindows(
              selection,
              (blob, window) -> sender.sendWindow(source, blob, window),
              hasTimedOut -> {
                sender.flushEvents(hasTimedOut);
                sender.recheckAccess();
              });
        });
  }

  private WindowSender createSender(Caller caller, WindowSubscriber events) {
    return new WindowSender(caller, events, reader, request.key(), columns, alias != null);
  }

  private void serveEvents(HttpCall call, EventSource eventSource) throws IOException {
    OutputStream body = call.openEventBody(EventWriter.getMediaType(request));
    if (request.stopAtCursor() || source.run().mode() != RunMode.LIVE) {
      // Each window would otherwise cost a system call. A live one is flushed alone anyway.
      body = new BufferedOutputStream(body, BUFFER_BYTE_COUNT);
    }
    try (var events = new EventWriter(body, request, columns, TimeSource.SYSTEM)) {
      events.writeStart(describeStart());
      events.flushEvents();
      try {
        eventSource.writeEvents(events);
        events.writeEnd();
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (FencelineException e) {
        events.writeEvent(
            SubscriptionEvent.ofError(ErrorResponse.of(e.getErrorCode(), e.getMessage())));
      }
      events.flushEvents();
    }
  }

  void sendPublications(Caller call, WindowSubscriber events) throws IOException {
    WindowSender sender = createSender(call, events);
    if (request.stopAtCursor()) {
      for (ResultSource version : alias == null ? List.of(source) : alias.readPublishedVersions()) {
        WindowReader restoringReader = reader.withWaitListener(sender::sendHeartbeat);
        restoringReader.readWindows(
            version.getFlowId(),
            restoringReader.streamPublications(version, request.after(), request.to()),
            selection,
            (blob, window) -> sender.sendWindow(version, blob, window));
      }
      return;
    }
    if (alias != null) {
      followAlias(sender, alias);
    } else {
      sendEarlierRuns(sender);
      followRun(sender);
    }
    Instant to = request.to();
    if (to != null && cursor.getNextWindow() > source.schedule().getLastWindow()) {
      sources.checkCalendarEnd(source, to);
      calendarCheck.run();
    }
  }

  /** Bridges from a subscriber's last window to the start of the flow's current stream. */
  private void sendEarlierRuns(WindowSender sender) throws IOException {
    long runStart = Math.min(cursor.getEndWindow(), source.run().windows().start());
    if (cursor.getNextWindow() < runStart && !cursor.followRunningStream()) {
      sendPublishedWindows(sender, runStart);
      if (cursor.getNextWindow() == runStart || !cursor.followRunningStream()) {
        cursor.checkNoGapBefore(runStart);
      }
    }
  }

  /**
   * Returns whether other runs of the version continue where the followed one has ended or lags.
   */
  private boolean continueWithOtherRuns(WindowSender sender) throws IOException {
    if (source.isFlowVersion()) {
      sendPublishedWindows(sender, Math.min(cursor.findNextGap().start(), cursor.getEndWindow()));
    }
    return cursor.isAtEnd()
        || cursor.followRunningStream()
        || (cursor.coversAllRuns() && cursor.followBoundedRun());
  }

  private void followRun(WindowSender sender) throws IOException {
    boolean isCurrent = false;
    while (!cursor.isAtEnd()) {
      RunPage page = readNextPage();
      sendContiguousWindows(sender, source, page.publications().stream());
      if (page.state() != RunState.RUNNING
          && cursor.getNextWindow() >= page.cursor()
          && !cursor.isAtEnd()
          && !continueWithOtherRuns(sender)) {
        if (cursor.getNextWindow() > page.cursor() && cursor.followLastStream()) {
          continue;
        }
        if (cursor.coversAllRuns()) {
          sendPublishedWindows(sender, cursor.getEndWindow());
        }
        cursor.checkFinalOutcome(page);
        cursor.checkNoGapBeforeEnd();
        return;
      }
      if (page.state() == RunState.RUNNING && page.cursor() < cursor.getNextWindow()) {
        continueWithOtherRuns(sender);
      }
      sender.flushEvents(page.publications().isEmpty());
      if (isCurrent && cursor.getFollowedRun().mode() == RunMode.LIVE) {
        poller.recordDelivery(page.publications());
      }
      isCurrent = cursor.getNextWindow() >= page.cursor();
      sender.recheckAccess();
      calendarCheck.run();
    }
  }

  /** An alias outlasts its runs, so only the requested end ends its subscription. */
  private void followAlias(WindowSender sender, AliasFollower follower) throws IOException {
    while (!cursor.isAtEnd()) {
      AliasFollower.Page page =
          follower.readPage(
              new WindowRange(cursor.getNextWindow(), cursor.getEndWindow()),
              EventWriter.HEARTBEAT_INTERVAL);
      sendContiguousWindows(sender, page.version(), page.publications().stream());
      sender.flushEvents(page.publications().isEmpty());
      sender.recheckAccess();
      calendarCheck.run();
    }
  }

  private RunPage readNextPage() {
    RunId runId = cursor.getFollowedRun().runId();
    var windows = new WindowRange(cursor.getNextWindow(), cursor.getEndWindow());
    if (!canJoinPoll()) {
      return gate.readRun(runId, windows, PAGE_SIZE, EventWriter.HEARTBEAT_INTERVAL);
    }
    return poller
        .awaitPage(
            new ReadRun(runId, windows, PAGE_SIZE, EventWriter.HEARTBEAT_INTERVAL.toMillis()),
            source.schedule().getAsOfTime(windows.start()))
        .orElseGet(() -> gate.readRun(runId, windows, PAGE_SIZE, Duration.ZERO));
  }

  private boolean canJoinPoll() {
    return cursor.getFollowedRun().mode() == RunMode.LIVE
        && cursor.getNextWindow() < source.schedule().getLastWindow()
        && StreamPoller.canJoinPoll(source.schedule().getAsOfTime(cursor.getNextWindow()));
  }

  private void sendPublishedWindows(WindowSender sender, long end) throws IOException {
    sendContiguousWindows(
        sender,
        source,
        gate.streamPublications(source.getFlowId(), new WindowRange(cursor.getNextWindow(), end)));
  }

  private void sendContiguousWindows(
      WindowSender sender, ResultSource version, Stream<Publication> publications)
      throws IOException {
    reader
        .withWaitListener(sender::sendHeartbeat)
        .readWindows(
            version.getFlowId(),
            publications,
            selection,
            (blob, window) -> {
              cursor.checkNoGapBefore(window);
              sender.sendWindow(version, blob, window);
              cursor.advanceWindow();
            });
  }
}
