package io.fenceline.gateway.flows;

import io.fenceline.client.flows.CalendarApi;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.gate.RunStatus;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Adds, changes and lists calendars. Thread-safe. */
public final class CalendarRoutes implements RouteGroup {
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");
  private static final int MAX_CHANGE_COUNT = 1_000;
  private static final int MAX_LISTED_DATE_COUNT = 20;

  /** A longer gap between two sessions can separate trading days. */
  private static final long MAX_BREAK_NANOS = Times.DAY / 2;

  /** In an update, a change of the past is a correction, which earlier sessions know. */
  private enum ChangeKind {
    CLOSURE,
    UPDATE,
    UPDATE_WITH_HOLIDAYS
  }

  private final ClusterClients cluster;
  private final CalendarRegistry registry;
  private final CalendarUsage usage;

  public CalendarRoutes(ClusterClients cluster, CalendarRegistry registry) {
    this.cluster = cluster;
    this.registry = registry;
    usage = new CalendarUsage(cluster, registry);
  }

  @Override
  public void close() {
    usage.close();
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        CalendarApi.ADD_CALENDAR,
        (call, request) -> addCalendar(request, readSessions(call), call.getPrincipal().isAdmin()));
    router.add(
        CalendarApi.UPDATE_CALENDAR,
        (call, request) -> {
          Arguments.checkArgument(
              request.timezone() == null,
              "An update takes no timezone. Set it with 'fenceline calendar add'");
          Calendar sessions = readSessions(call);
          var replacement =
              new CalendarChange(
                  sessions.opens()[0],
                  sessions.getLastClose(),
                  sessions.opens(),
                  sessions.closes(),
                  0);
          return changeCalendar(
              request.name(),
              replacement::replaceSessions,
              Boolean.TRUE.equals(request.holidays())
                  ? ChangeKind.UPDATE_WITH_HOLIDAYS
                  : ChangeKind.UPDATE);
        });
    router.add(
        CalendarApi.CLOSE_SESSION,
        (_, request) ->
            changeCalendar(
                request.name(), calendar -> closeSession(calendar, request), ChangeKind.CLOSURE));
    router.add(CalendarApi.LIST_CALENDARS, (_, _) -> registry.listCalendars());
  }

  private static Calendar readSessions(HttpCall call) throws IOException {
    return CalendarParser.parseCalendar(call.readRequestBody(CalendarApi.MAX_FILE_BYTES));
  }

  private CalendarApi.CalendarSummary addCalendar(
      CalendarApi.CalendarName request, Calendar calendar, boolean isAdmin) {
    Arguments.checkArgument(request.holidays() == null, "Only an update takes holidays");
    String name = request.name();
    String timezone =
        request.timezone() == null ? null : TimeZoneRules.parseName(request.timezone()).name();
    Arguments.checkArgument(
        NAME.matcher(name).matches(), "Calendar name '%s' must match %s".formatted(name, NAME));
    if (registry.findOriginal(name).isEmpty()) {
      if (!cluster.calendars().readChanges(BuiltInCalendars.getChangeKey(calendar)).isEmpty()) {
        throw new FencelineException(
            ErrorCode.ALREADY_EXISTS,
            "Another calendar was added with these sessions and has changed since, so this one would change with it. Use that calendar, or add or remove a session");
      }
      if (timezone != null) {
        registry.setTimeZone(name, calendar, timezone);
      }
      registry.addIfAbsent(name, calendar);
    }
    if (!registry.findOriginal(name).orElseThrow().getId().equals(calendar.getId())) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "Calendar %s exists with other sessions. Change it with 'fenceline calendar update', or add this one under a new name"
              .formatted(name));
    }
    if (timezone != null && !registry.findTimeZone(name).equals(Optional.of(timezone))) {
      Arguments.checkArgument(
          !BuiltInCalendars.NAMES.contains(name),
          "The time zone of the built-in calendar %s cannot be set".formatted(name));
      if (!isAdmin) {
        throw new FencelineException(
            ErrorCode.PERMISSION_DENIED,
            "Calendar %s exists, so only an admin can set its timezone=%s. Ask one, or add the sessions under a new name"
                .formatted(name, timezone));
      }
      registry.setTimeZone(name, calendar, timezone);
    }
    return registry.describeCalendar(name);
  }

  private Calendar closeSession(Calendar calendar, CalendarApi.CloseRequest request) {
    Arguments.checkArgument(
        (request.date() == null) != (request.time() == null), "Give either date or time");
    if (request.time() != null) {
      long time = Times.toNanos(request.time());
      int session = calendar.findSession(time);
      Arguments.checkArgument(
          calendar.isInSession(time) && calendar.opens()[session] < time,
          "time=%s is not after the open of any session of %s and at or before its close. Give its offset, as in 13:00-05:00"
              .formatted(request.time(), request.name()));
      long[] closes = calendar.closes().clone();
      closes[session] = time;
      return new Calendar(calendar.opens(), closes);
    }
    LocalDate date =
        LocalDate.ofEpochDay(
            Math.floorDiv(Times.parse(Objects.requireNonNull(request.date())), Times.DAY));
    Optional<String> zoneName = registry.findTimeZone(request.name());
    if (zoneName.isEmpty()) {
      checkUnambiguousDate(request.name(), calendar, date);
    }
    TimeZoneRules zone = TimeZoneRules.parseName(zoneName.orElse("UTC"));
    // The date of an earlier closure is accepted, because the request may be a repeat.
    Arguments.checkArgument(
        hasSession(calendar, date, zone) || wasClosed(request.name(), date, zone),
        "Calendar %s has no session on date=%s".formatted(request.name(), date));
    int[] kept =
        IntStream.range(0, calendar.getSessionCount())
            .filter(session -> !getLocalDate(calendar, session, zone).equals(date))
            .toArray();
    return new Calendar(
        IntStream.of(kept).mapToLong(session -> calendar.opens()[session]).toArray(),
        IntStream.of(kept).mapToLong(session -> calendar.closes()[session]).toArray());
  }

  /**
   * Refuses {@code date} if its sessions, or the one that a break joins to them, share a UTC date
   * with a session of another trading day.
   */
  private static void checkUnambiguousDate(String name, Calendar calendar, LocalDate date) {
    int count = calendar.getSessionCount();
    IntPredicate isSelected =
        session -> session >= 0 && session < count && calendar.getDate(session).equals(date);
    IntPredicate followsBreak =
        session -> calendar.opens()[session] - calendar.closes()[session - 1] <= MAX_BREAK_NANOS;
    for (int session = 1; session < count; session++) {
      if (!followsBreak.test(session)
          && calendar.getDate(session).equals(calendar.getDate(session - 1))
          && (isSelected.test(session)
              || (isSelected.test(session - 2) && followsBreak.test(session - 1))
              || (isSelected.test(session + 1) && followsBreak.test(session + 1)))) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            ("date=%1$s is ambiguous: calendar %2$s has no time zone, and its sessions that open at %3$s and %4$s have the same UTC date."
                    + " State the zone once with 'fenceline calendar add %2$s FILE --timezone ZONE'")
                .formatted(
                    date,
                    name,
                    Times.format(calendar.opens()[session - 1]),
                    Times.format(calendar.opens()[session])));
      }
    }
  }

  private static LocalDate getLocalDate(Calendar calendar, int session, TimeZoneRules zone) {
    return zone.toLocalTime(Times.toInstant(calendar.getMiddle(session))).toLocalDate();
  }

  private static boolean hasSession(Calendar calendar, LocalDate date, TimeZoneRules zone) {
    return IntStream.range(0, calendar.getSessionCount())
        .mapToObj(session -> getLocalDate(calendar, session, zone))
        .anyMatch(date::equals);
  }

  private boolean wasClosed(String name, LocalDate date, TimeZoneRules zone) {
    return hasSession(registry.findOriginal(name).orElseThrow(), date, zone)
        || registry.listChanges(registry.findChangeKey(name).orElseThrow()).stream()
            .anyMatch(change ->
                change.opens().length > 0
                    && hasSession(new Calendar(change.opens(), change.closes()), date, zone));
  }

  private CalendarApi.CalendarSummary changeCalendar(
      String name, UnaryOperator<Calendar> edit, ChangeKind kind) {
    Calendar original =
        registry
            .findOriginal(name)
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.NOT_FOUND,
                    "Unknown calendar '%s'; see 'fenceline calendar list'".formatted(name)));
    ContentHash changeKey = BuiltInCalendars.getChangeKey(original);
    // Refreshes the calendar by which the runs' windows get their times.
    var _ = cluster.calendars().readChanges(changeKey);
    long usedTime = usage.findLastUsedTime(changeKey);
    cluster
        .calendars()
        .appendChanges(
            changeKey,
            state -> {
              Calendar calendar = original.applyChanges(state.changes());
              Optional<CalendarChange> change =
                  CalendarChange.findChange(
                      calendar, edit.apply(calendar), Math.max(usedTime, state.fixedTime()));
              change.ifPresent(found -> {
                found.checkApplicable(
                    BuiltInCalendars.getChangeBase(original).applyChanges(state.changes()));
                // Listed after the entry was read, which a later submission writes again.
                cluster
                    .gate()
                    .listRunningRuns(null)
                    .forEach(run -> checkRunStart(run, changeKey, state.changes(), found));
              });
              if (change.isPresent() && state.changes().size() >= MAX_CHANGE_COUNT) {
                throw new FencelineException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Calendar %s has had %d changes, which is the limit"
                        .formatted(name, MAX_CHANGE_COUNT));
              }
              long now = cluster.catalog().call(new CatalogQuery.GetLogTime());
              List<CalendarChange> changes =
                  change.stream()
                      .map(found ->
                          kind == ChangeKind.CLOSURE
                              ? found.withRecordTime(now)
                              : found.toUpdate(calendar, now))
                      .toList();
              if (kind == ChangeKind.UPDATE) {
                changes.forEach(
                    each -> refuseRemovedDates(name, each.listCorrectedClosures(calendar)));
              }
              return changes;
            });
    // After the reply, no gateway has the earlier version.
    Futures.sleep(CalendarClient.MAX_AGE);
    return registry.describeCalendar(name);
  }

  /** A file of sessions does not say whether a missing date was a holiday or a sudden closure. */
  private static void refuseRemovedDates(String name, List<LocalDate> dates) {
    Arguments.checkArgument(
        dates.isEmpty(),
        ("The file lacks sessions of the past dates %s%s of calendar %s, and does not show whether they were known in advance."
                + " Record each unplanned closure with 'fenceline calendar close' first. If the remaining dates were scheduled holidays, pass --holidays")
            .formatted(
                dates.stream().limit(MAX_LISTED_DATE_COUNT).toList(),
                dates.size() > MAX_LISTED_DATE_COUNT ? " and later ones" : "",
                name));
  }

  /**
   * Refuses a change that renumbers the first window of a run. A live or on-seal run fixes no
   * session before it has published a window, and would then skip windows or start too early.
   */
  private void checkRunStart(
      RunStatus run, ContentHash changeKey, List<CalendarChange> changes, CalendarChange change) {
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    String name = metadata.calendarName();
    if (run.cursor() > run.windows().start() || name == null || !hasChangeKey(name, changeKey)) {
      return;
    }
    Calendar calendar = registry.findOriginal(name).orElseThrow().applyChanges(changes);
    Schedule schedule = metadata.createSchedule(_ -> Optional.of(calendar));
    Schedule changed =
        metadata.createSchedule(_ -> Optional.of(calendar.applyChanges(List.of(change))));
    long previousWindow = Math.min(run.windows().start() - 1, schedule.getLastWindow());
    if (metadata.isStartMoved(changed, run.windows().start())
        || (previousWindow >= schedule.getFirstWindow()
            && changed.findWindowAtOrBefore(schedule.getWindowEnd(previousWindow))
                != previousWindow)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The change would move the start of run %s of %s, which waits for its first window. Cancel that run, change the calendar, and submit the run again"
              .formatted(run.runId(), run.owner()));
    }
  }

  private boolean hasChangeKey(String name, ContentHash changeKey) {
    return registry.findChangeKey(name).orElseThrow().equals(changeKey);
  }
}
