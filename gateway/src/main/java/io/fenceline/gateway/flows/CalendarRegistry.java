package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The calendars by name. A name's original sessions never change, but a forced recovery can lose
 * them, so only {@link #findCalendar} uses a cached entry. Thread-safe.
 */
public final class CalendarRegistry {
  private static final String NAMESPACE = "calendars";
  private static final String ZONE_NAMESPACE = "calendar-zones";

  record StoredZone(String timezone) {}

  private record Original(Calendar calendar, ContentHash calendarId, ContentHash changeKey) {
    Original(Calendar calendar) {
      this(calendar, calendar.getId(), BuiltInCalendars.getChangeKey(calendar));
    }
  }

  /** Identifies a calendar by content, since a recovery can replace a change with another. */
  private record Version(ContentHash calendarId, ContentHash changesHash) {}

  private final CatalogClient catalog;
  private final CalendarClient changes;
  private final Cache<String, Original> originals =
      Caffeine.newBuilder().maximumSize(64).expireAfterWrite(CalendarClient.MAX_AGE).build();
  private final Cache<Version, Calendar> versions = Caffeine.newBuilder().maximumSize(64).build();

  public CalendarRegistry(CatalogClient catalog, CalendarClient changes) {
    this.catalog = catalog;
    this.changes = changes;
  }

  /** Finds a calendar with its changes as of {@link CalendarClient#listChanges}. */
  public Optional<Calendar> findCalendar(String name) {
    return Optional.ofNullable(originals.getIfPresent(name))
        .or(() -> loadOriginal(name))
        .map(original -> applyChanges(original, changes.listChanges(original.changeKey)));
  }

  /** Finds a calendar with all the changes so far. */
  public Optional<Calendar> readCalendar(String name) {
    return loadOriginal(name)
        .map(original -> applyChanges(original, changes.readChanges(original.changeKey)));
  }

  private Calendar applyChanges(Original original, List<CalendarChange> applied) {
    return versions.get(
        new Version(original.calendarId, ContentHash.of(Codec.encode(applied))),
        _ -> original.calendar.applyChanges(applied));
  }

  Optional<Calendar> findOriginal(String name) {
    return loadOriginal(name).map(Original::calendar);
  }

  Optional<ContentHash> findChangeKey(String name) {
    return loadOriginal(name).map(Original::changeKey);
  }

  List<CalendarChange> listChanges(ContentHash changeKey) {
    return changes.listChanges(changeKey);
  }

  private Optional<Original> loadOriginal(String name) {
    Original cached = originals.getIfPresent(name);
    if (cached != null && BuiltInCalendars.NAMES.contains(name)) {
      return Optional.of(cached);
    }
    Optional<Original> original =
        BuiltInCalendars.find(name)
            .or(() ->
                catalog
                    .findEntry(NAMESPACE, name)
                    .map(entry -> VersionedRecords.decode(entry.value(), Calendar.class)))
            .map(Original::new);
    original.ifPresentOrElse(found -> originals.put(name, found), () -> originals.invalidate(name));
    return original;
  }

  void addIfAbsent(String name, Calendar calendar) {
    VersionedRecords.putIfAbsent(catalog, NAMESPACE, name, calendar);
  }

  /** Finds the time zone that was stated for an added calendar. */
  public Optional<String> findTimeZone(String name) {
    return findOriginal(name)
        .flatMap(original -> catalog.findEntry(ZONE_NAMESPACE, createZoneKey(name, original)))
        .map(entry -> VersionedRecords.decode(entry.value(), StoredZone.class).timezone());
  }

  void setTimeZone(String name, Calendar original, String timezone) {
    catalog.putEntry(
        ZONE_NAMESPACE,
        createZoneKey(name, original),
        VersionedRecords.encode(new StoredZone(timezone)),
        RegistryEntry.ANY_VERSION);
  }

  /** The id keeps the zone of a failed request from applying to other sessions of that name. */
  private static String createZoneKey(String name, Calendar original) {
    return name + "/" + original.getId();
  }

  public CalendarApi.CalendarList listCalendars() {
    return new CalendarApi.CalendarList(
        Stream.concat(
                BuiltInCalendars.NAMES.stream(),
                catalog.listEntries(NAMESPACE, "").stream().map(RegistryEntry::key))
            .map(this::describeCalendar)
            .toList());
  }

  CalendarApi.CalendarSummary describeCalendar(String name) {
    Calendar calendar = findCalendar(name).orElseThrow();
    return new CalendarApi.CalendarSummary(
        name,
        calendar.getId(),
        calendar.getSessionCount(),
        Times.toInstant(calendar.opens()[0]),
        Times.toInstant(calendar.getLastClose()));
  }

  /** Reads a calendar, and makes each change of it that is under way repeat its checks. */
  public Optional<Calendar> fenceChanges(String name) {
    findChangeKey(name).ifPresent(key -> changes.appendChanges(key, _ -> List.of()));
    return readCalendar(name);
  }
}
