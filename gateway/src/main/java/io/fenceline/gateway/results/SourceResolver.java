package io.fenceline.gateway.results;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowAliases;
import io.fenceline.gateway.flows.FlowReference;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Resolves a run id, or {@code [OWNER:]NAME@VERSION}, to {@link ResultSource}s. Thread-safe. */
final class SourceResolver {
  private final GateClient gate;
  private final CalendarRegistry calendars;
  private final FlowRegistry flowRegistry;
  private final DatasetGuard guard;

  SourceResolver(
      GateClient gate, CalendarRegistry calendars, FlowRegistry flowRegistry, DatasetGuard guard) {
    this.guard = guard;
    this.gate = gate;
    this.calendars = calendars;
    this.flowRegistry = flowRegistry;
  }

  /**
   * Returns one source, or for an alias each of its versions, in order of their scopes.
   *
   * @param isRead selects the versions of an alias that the request reads, and so needs access to
   */
  List<ResultSource> resolveVersions(
      Caller call, String reference, Predicate<ResultSource> isRead) {
    if (!reference.contains("@")) {
      Runnable accessCheck =
          guard.startResultCheck(call, () -> gate.getRunSpec(RunId.parse(reference)));
      ResultSource source = loadRun(reference);
      checkPreviewReader(call, source);
      accessCheck.run();
      return List.of(source);
    }
    FlowReference flow = FlowReference.parseOrRefuse(reference, call.getPrincipal().name());
    return FlowReference.isAlias(flow.selector())
        ? createAliasReader(call, flow, isRead).apply(WindowRange.ALL.start())
        : List.of(checkReader(call, loadVersion(flow, WindowRange.ALL)));
  }

  /**
   * Returns a check that fails once a change of the calendar has renumbered the window of a bound
   * of {@code request}. The subscriber then resumes.
   */
  Runnable createCalendarCheck(ResultSource source, ResultApi.SubscribeRequest request) {
    RunMetadata metadata = RunMetadata.decode(source.run().metadata());
    String name = metadata.calendarName();
    if (name == null || (request.after() == null && request.to() == null)) {
      return () -> {};
    }
    var checkedVersion = new AtomicReference<>(source.schedule().getCalendarVersion());
    return () -> {
      Calendar calendar = calendars.findCalendar(name).orElseThrow();
      if (Objects.equals(calendar.getVersion(), checkedVersion.get())) {
        return;
      }
      Schedule changed = metadata.createSchedule(_ -> Optional.of(calendar));
      if (Stream.of(request.after(), request.to())
          .filter(Objects::nonNull)
          .mapToLong(Times::toNanos)
          .anyMatch(time ->
              changed.findWindowAtOrBefore(time) != source.schedule().findWindowAtOrBefore(time))) {
        throw new FencelineException(
            ErrorCode.UNAVAILABLE, "Calendar %s has changed; subscribe again".formatted(name));
      }
      checkedVersion.set(calendar.getVersion());
    };
  }

  /**
   * Fails if an extension of the calendar can give a stream more windows that end by {@code to}.
   */
  void checkCalendarEnd(ResultSource source, Instant to) {
    String name = RunMetadata.decode(source.run().metadata()).calendarName();
    if (name == null || source.run().windows().end() != WindowRange.UNBOUNDED_END) {
      return;
    }
    long lastClose = calendars.readCalendar(name).orElseThrow().getLastClose();
    if (Times.toNanos(to) > lastClose) {
      throw new FencelineException(
          ErrorCode.OUTSIDE_CALENDAR,
          "to=%s is after the last close of calendar %s, %s. Extend it with 'fenceline calendar update', and subscribe again"
              .formatted(to, name, Times.format(lastClose)));
    }
  }

  /** Returns the run that a new request for the flow version {@code source} would follow. */
  RunStatus readCurrentRun(ResultSource source) {
    FlowReference flow = FlowReference.parseOrRefuse(source.reference(), source.run().owner());
    return gate.getRun(RunId.parse(flowRegistry.getVersion(flow).runId()));
  }

  /** Returns a lookup of the running stream that publishes a window of a flow version first. */
  LongFunction<Optional<RunStatus>> createStreamFinder(ResultSource source) {
    if (!source.isFlowVersion()) {
      return _ -> Optional.empty();
    }
    var flow =
        new FlowApi.NamedFlow(
            source.run().owner(), RunMetadata.decode(source.run().metadata()).flowName());
    return window ->
        flowRegistry.listPublishingStreams(flow, source.getFlowId()).stream()
            .filter(run -> run.windows().contains(window))
            .max(Comparator.comparingLong(RunStatus::cursor));
  }

  /** As {@link #resolveVersions}, without an alias's windows that a default move can reassign. */
  List<ResultSource> resolvePublishedVersions(
      Caller call, FlowClient flows, String reference, Predicate<ResultSource> isRead) {
    return findAlias(call, reference)
        .map(alias ->
            new AliasFollower(
                    flows, createAliasReader(call, alias, isRead), WindowRange.ALL.start())
                .readPublishedVersions())
        .orElseGet(() -> resolveVersions(call, reference, isRead));
  }

  /** Returns the alias that {@code reference} names, if it names one. */
  static Optional<FlowReference> findAlias(Caller call, String reference) {
    return FlowReference.parse(reference, call.getPrincipal().name())
        .filter(flow -> FlowReference.isAlias(flow.selector()));
  }

  /**
   * Returns the last window of an alias that ends by {@code time}. Its versions share a schedule.
   */
  long findAliasWindow(FlowReference alias, Instant time) {
    return loadVersion(alias, WindowRange.ALL).findWindow(time);
  }

  /**
   * Returns a reader of an alias's current versions from a window on, so that its cost does not
   * grow with the history. It gives the same list until the alias moves, so the window must not
   * decrease.
   */
  LongFunction<List<ResultSource>> createAliasReader(
      Caller call, FlowReference alias, Predicate<ResultSource> isRead) {
    return new LongFunction<>() {
      private List<FlowAliases.Move> moves = List.of();
      private List<ResultSource> versions = List.of();

      @Override
      public List<ResultSource> apply(long firstWindow) {
        List<FlowAliases.Move> currentMoves =
            flowRegistry.getAliases().getMoves(alias, firstWindow, moves);
        if (!currentMoves.equals(moves)) {
          List<ResultSource> loadedVersions = loadVersions(alias, currentMoves, firstWindow);
          Set<RunId> checkedRunIds = new HashSet<>();
          for (ResultSource version : loadedVersions) {
            if (isRead.test(version) && checkedRunIds.add(version.run().runId())) {
              checkReader(call, version);
            }
          }
          versions = loadedVersions;
          moves = currentMoves;
        }
        return versions;
      }
    };
  }

  private List<ResultSource> loadVersions(
      FlowReference alias, List<FlowAliases.Move> moves, long firstWindow) {
    var versions = new ArrayList<ResultSource>();
    Map<Long, ResultSource> sourcesByVersion = new HashMap<>();
    for (int index = FlowAliases.findMoveIndex(moves, firstWindow); index < moves.size(); index++) {
      var scope =
          new WindowRange(
              index == 0 ? WindowRange.ALL.start() : moves.get(index).firstWindow(),
              index + 1 < moves.size()
                  ? moves.get(index + 1).firstWindow()
                  : WindowRange.ALL.end());
      if (!scope.isEmpty()) {
        versions.add(
            sourcesByVersion
                .computeIfAbsent(
                    moves.get(index).version(),
                    number -> loadVersion(alias.withVersion(number), scope))
                .withScope(scope));
      }
    }
    return versions;
  }

  private ResultSource loadVersion(FlowReference flow, WindowRange scope) {
    FlowApi.FlowVersion version = flowRegistry.getVersion(flow);
    return loadSource(flow.withVersion(version.version()).toString(), version.runId(), true, scope);
  }

  private ResultSource checkReader(Caller call, ResultSource source) {
    checkPreviewReader(call, source);
    guard.checkResultReader(call, () -> gate.getRunSpec(source.run().runId()));
    return source;
  }

  private static void checkPreviewReader(Caller call, ResultSource source) {
    if (source.isPreview()) {
      // Reading it computes it, in its owner's share of the workers.
      call.getPrincipal().checkOwnerOrAdmin(source.run().owner(), "Preview " + source.reference());
    }
  }

  private ResultSource loadRun(String runId) {
    try {
      return loadSource(runId, runId, false, WindowRange.ALL);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          e.getMessage()
              + ". To read a flow by name, write NAME@latest or NAME@VERSION; 'fenceline flow versions NAME' lists its versions",
          e);
    }
  }

  private ResultSource loadSource(
      String reference, String runId, boolean isFlowVersion, WindowRange scope) {
    RunStatus run = gate.getRun(RunId.parse(runId));
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    return new ResultSource(
        reference,
        run,
        isFlowVersion,
        metadata.createSchedule(calendars::readCalendar),
        metadata.columns(),
        scope);
  }
}
