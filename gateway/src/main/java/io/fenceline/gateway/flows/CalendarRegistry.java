package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.flows.CalendarApi.CalendarSummary;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.Optional;
import java.util.regex.Pattern;

/** The calendars by name. Invariant: a name's sessions never change. Thread-safe. */
public final class CalendarRegistry implements RouteGroup {
  private static final String NAMESPACE = "calendars";
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");

  private final CatalogClient catalog;
  private final Cache<String, Calendar> cache = Caffeine.newBuilder().maximumSize(64).build();

  public CalendarRegistry(CatalogClient catalog) {
    this.catalog = catalog;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        CalendarApi.ADD_CALENDAR,
        (call, request) ->
            addCalendar(
                request.name(),
                CalendarParser.parseCalendar(call.readRequestBody(CalendarApi.MAX_FILE_BYTES))));
    router.add(CalendarApi.LIST_CALENDARS, (_, _) -> listCalendars());
  }

  public Optional<Calendar> findCalendar(String name) {
    Optional<Calendar> calendar =
        BuiltInCalendars.find(name)
            .or(() -> Optional.ofNullable(cache.getIfPresent(name)))
            .or(() -> catalog.findEntry(NAMESPACE, name).map(CalendarRegistry::decodeCalendar));
    calendar.ifPresent(found -> cache.put(name, found));
    return calendar;
  }

  private CalendarSummary addCalendar(String name, Calendar calendar) {
    Arguments.checkArgument(
        NAME.matcher(name).matches(), "Calendar name '%s' must match %s".formatted(name, NAME));
    if (findCalendar(name).isEmpty()) {
      VersionedRecords.putIfAbsent(catalog, NAMESPACE, name, calendar);
    }
    if (!findCalendar(name).orElseThrow().equals(calendar)) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "Calendar %s exists with other sessions. A calendar is immutable: add this one under a new name"
              .formatted(name));
    }
    return describeCalendar(name, calendar);
  }

  public CalendarApi.CalendarList listCalendars() {
    var calendars = new ArrayList<CalendarSummary>();
    calendars.add(
        describeCalendar(BuiltInCalendars.XNYS, findCalendar(BuiltInCalendars.XNYS).orElseThrow()));
    for (RegistryEntry entry : catalog.listEntries(NAMESPACE, "")) {
      calendars.add(describeCalendar(entry.key(), decodeCalendar(entry)));
    }
    return new CalendarApi.CalendarList(calendars);
  }

  private static Calendar decodeCalendar(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), Calendar.class);
  }

  private static CalendarSummary describeCalendar(String name, Calendar calendar) {
    int sessionCount = calendar.getSessionCount();
    return new CalendarSummary(
        name,
        calendar.getId(),
        sessionCount,
        Times.toInstant(calendar.opens()[0]),
        Times.toInstant(calendar.closes()[sessionCount - 1]));
  }
}
