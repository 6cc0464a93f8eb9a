package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.joda.time.DateTimeZone;

/**
 * A time zone with the rules that Joda-Time ships. The JDK's rules are not used, because they are
 * as old as each node's JDK. Thread-safe.
 */
public record TimeZoneRules(String name, ZoneRules rules) {
  static final TimeZoneRules UTC = of(ZoneOffset.UTC);

  private static final long START_MILLIS = Instant.parse("1677-01-01T00:00:00Z").toEpochMilli();
  private static final long END_MILLIS = Instant.parse("2263-01-01T00:00:00Z").toEpochMilli();
  private static final Map<String, ZoneRules> RULES_BY_NAME = new ConcurrentHashMap<>();

  /** Returns the version of the time zone database, such as {@code 2026fgtz}. */
  public static String getDatabaseVersion() {
    try {
      URL resource = requireNonNull(DateTimeZone.class.getResource("DateTimeZone.class"));
      var connection = (JarURLConnection) resource.openConnection();
      return requireNonNull(connection.getMainAttributes().getValue("Time-Zone-Database-Version"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static TimeZoneRules of(ZoneOffset offset) {
    return new TimeZoneRules(offset.getId(), offset.getRules());
  }

  /** Accepts a region such as {@code Europe/Paris}, or a fixed offset. */
  public static TimeZoneRules parseName(String name) {
    if (DateTimeZone.getAvailableIDs().contains(name)) {
      return new TimeZoneRules(name, RULES_BY_NAME.computeIfAbsent(name, TimeZoneRules::loadRules));
    }
    try {
      if (ZoneId.of(name).normalized() instanceof ZoneOffset offset) {
        return new TimeZoneRules(name, offset.getRules());
      }
    } catch (DateTimeException e) {
      throw createNameError(name);
    }
    throw createNameError(name);
  }

  public LocalDateTime toLocalTime(Instant instant) {
    return LocalDateTime.ofInstant(instant, rules.getOffset(instant));
  }

  /** Refuses a local time that the zone skips or repeats. */
  Instant toInstant(LocalDateTime local) {
    List<ZoneOffset> offsets = rules.getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new CellException(
          "%s in %s, because of a daylight-saving change. Write it with its UTC offset"
              .formatted(offsets.isEmpty() ? "does not exist" : "is ambiguous", name));
    }
    return local.toInstant(offsets.getFirst());
  }

  /** Parses a known time as {@link Times#parse} does, but a date as its last nanosecond. */
  public Instant parseKnownTime(String text) {
    Instant time = Times.toInstant(Times.parse(text));
    return text.contains(":")
        ? time
        : findFirstInstant(UTC.toLocalTime(time).plusDays(1)).minusNanos(1);
  }

  /** Returns the first instant at which the zone's clocks show {@code local} or a later time. */
  Instant findFirstInstant(LocalDateTime local) {
    ZoneOffsetTransition transition = rules.getTransition(local);
    return transition != null && transition.isGap()
        ? transition.getInstant()
        : local.toInstant(rules.getOffset(local));
  }

  private static FencelineException createNameError(String name) {
    return TimeOptions.createError(
        "--timezone", name, "a zone such as UTC, America/New_York or +01:00");
  }

  private static ZoneRules loadRules(String name) {
    DateTimeZone zone = DateTimeZone.forID(name);
    ZoneOffset firstOffset = getOffset(zone, START_MILLIS);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    long millis = START_MILLIS;
    while (millis < END_MILLIS && zone.nextTransition(millis) > millis) {
      ZoneOffset before = getOffset(zone, millis);
      millis = zone.nextTransition(millis);
      ZoneOffset after = getOffset(zone, millis);
      if (!after.equals(before)) {
        var local = LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), before);
        transitions.add(ZoneOffsetTransition.of(local, before, after));
      }
    }
    return ZoneRules.of(firstOffset, firstOffset, List.of(), transitions, List.of());
  }

  private static ZoneOffset getOffset(DateTimeZone zone, long millis) {
    return ZoneOffset.ofTotalSeconds(zone.getOffset(millis) / 1000);
  }
}
