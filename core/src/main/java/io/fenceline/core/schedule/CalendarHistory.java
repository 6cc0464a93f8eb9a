package io.fenceline.core.schedule;

import static java.util.Comparator.comparingLong;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a calendar's changes as revisions of its sessions. Not thread-safe.
 *
 * <p>Invariant: a session's {@link Outlook} is computed from the revisions that were known at its
 * open, and no change alters it once that open is before the fixed time. A revision is known from
 * its change's record time. A correction instead replaces the session's latest revision and takes
 * its known time, and a session that extends the calendar was always known.
 */
final class CalendarHistory {
  /** An outlook reads at most the rest of a month, and the next session. */
  private static final long OUTLOOK_DURATION = 40 * Times.DAY;

  private static final Comparator<Session> BY_OPEN = comparingLong(Session::open);
  private static final List<ToLongFunction<Session>> MATCH_KEYS =
      List.of(Session::open, Session::close, session -> session.getDate().toEpochDay());

  /** A session's state from {@code knownTime} on. A removed session keeps its last times. */
  private record Revision(
      Session session, boolean isRemoved, long knownTime, @Nullable Revision previous) {

    /** Returns the session as it was known at {@code time}, or null if it was not scheduled. */
    @Nullable Session findKnownSession(long time) {
      Revision revision = this;
      while (revision.knownTime > time) {
        revision = Objects.requireNonNull(revision.previous);
      }
      return revision.isRemoved ? null : revision.session;
    }

    Revision applyChange(CalendarChange change, Session revised, boolean isRemoval) {
      if (revised.equals(session) && isRemoval == isRemoved) {
        return this;
      }
      Long recordTime = change.recordTime();
      return recordTime == null
              || (change.correctsSession(session) && change.correctsSession(revised))
          ? new Revision(revised, isRemoval, knownTime, previous)
          : new Revision(revised, isRemoval, recordTime, this);
    }
  }

  /** The latest revision of each session of {@link #calendar}, in the same order. */
  private final List<Revision> scheduled = new ArrayList<>();

  private final List<Revision> removed = new ArrayList<>();
  private final TreeSet<Long> recordTimes = new TreeSet<>();
  private final Map<Long, Outlook> fixedOutlooks = new HashMap<>();
  private final Map<Long, Long> formerCloses = new HashMap<>();
  private Calendar calendar;
  private ContentHash version = ContentHash.ZERO;
  private long firstChangeTime;
  private int fixedCount;

  private CalendarHistory(Calendar original) {
    calendar = original;
    firstChangeTime = original.getLastClose();
    Session.listSessions(original.opens(), original.closes())
        .forEach(session -> scheduled.add(new Revision(session, false, Long.MIN_VALUE, null)));
  }

  static Calendar replayChanges(Calendar original, List<CalendarChange> changes) {
    var history = new CalendarHistory(original);
    changes.forEach(history::applyChange);
    if (!history.recordTimes.isEmpty()) {
      history.fixOutlooks(history.recordTimes.last());
    }
    Calendar changed = history.calendar;
    history
        .fixedOutlooks
        .entrySet()
        .removeIf(entry ->
            entry
                .getValue()
                .equals(changed.getOutlook(changed.countSessionsBefore(entry.getKey()))));
    return new Calendar(
        changed.opens(),
        changed.closes(),
        new Calendar.Lineage(
            original.getId(),
            history.version,
            original,
            changes,
            Map.copyOf(history.fixedOutlooks),
            Map.copyOf(history.formerCloses)));
  }

  private void applyChange(CalendarChange change) {
    firstChangeTime = Math.min(firstChangeTime, change.from());
    fixOutlooks(change.fixedTime());
    int start = calendar.countClosedSessions(change.from());
    int end = calendar.countSessionsBefore(change.to());
    long[] closes = calendar.closes();
    for (int index = Math.max(0, start - 1); index < end; index++) {
      formerCloses.merge(
          closes[index], index + 1 < closes.length ? closes[index + 1] : Long.MAX_VALUE, Math::max);
    }
    reviseSessions(scheduled.subList(start, end), change);
    calendar = change.replaceSessions(calendar);
    String text = "%s %s %s".formatted(version, calendar.getId(), change.fixedTime());
    if (change.recordTime() != null) {
      recordTimes.add(change.recordTime());
      text += " %s %s".formatted(change.recordTime(), change.correctionEnd());
    }
    version = ContentHash.of(text);
  }

  /**
   * Replaces {@code range} with the sessions of {@code change}. Each revises a replaced session
   * with the same open, close or date, or else such a removed one, or else a replaced one between
   * the same neighbors.
   */
  private void reviseSessions(List<Revision> range, CalendarChange change) {
    List<Session> sessions = Session.listSessions(change.opens(), change.closes());
    List<Revision> replaced = new ArrayList<>(range);
    Map<Session, Revision> matches = new HashMap<>();
    MATCH_KEYS.forEach(getKey -> matchSessions(sessions, replaced, getKey, matches));
    MATCH_KEYS.forEach(getKey -> matchSessions(sessions, removed, getKey, matches));
    long[] matchedOpens = matches.keySet().stream().mapToLong(Session::open).sorted().toArray();
    long lastClose = calendar.getLastClose();
    matchSessions(
        sessions.stream().filter(session -> session.open() < lastClose).toList(),
        replaced,
        session -> Arrays.binarySearch(matchedOpens, session.open()),
        matches);

    range.clear();
    range.addAll(
        sessions.stream()
            .map(session ->
                matches
                    .getOrDefault(
                        session,
                        new Revision(session, session.open() < lastClose, Long.MIN_VALUE, null))
                    .applyChange(change, session, false))
            .toList());
    replaced.forEach(revision -> removed.add(revision.applyChange(change, revision.session, true)));
    removed.sort(Comparator.comparing(Revision::session, BY_OPEN));
  }

  /**
   * Moves {@code candidates} to {@code matches}, each for the first unmatched session of its key.
   */
  private static void matchSessions(
      List<Session> sessions,
      List<Revision> candidates,
      ToLongFunction<Session> getKey,
      Map<Session, Revision> matches) {
    Map<Long, Queue<Session>> sessionsByKey =
        sessions.stream()
            .filter(session -> !matches.containsKey(session))
            .collect(
                Collectors.groupingBy(
                    getKey::applyAsLong, Collectors.toCollection(ArrayDeque::new)));
    List<Revision> revisions = List.copyOf(candidates);
    candidates.clear();
    for (Revision revision : revisions) {
      Queue<Session> unmatched = sessionsByKey.get(getKey.applyAsLong(revision.session));
      if (unmatched == null || unmatched.isEmpty()) {
        candidates.add(revision);
      } else {
        matches.put(unmatched.remove(), revision);
      }
    }
  }

  /**
   * Stores the outlooks of the sessions that open before {@code time}, if a change can alter them.
   */
  private void fixOutlooks(long time) {
    int start =
        calendar.countSessionsBefore(
            Schedule.subtractSaturating(Math.min(time, firstChangeTime), OUTLOOK_DURATION));
    int end = calendar.countSessionsBefore(time);
    List<Session> known = List.of();
    long nextRecordTime = Long.MIN_VALUE;
    for (int index = Math.max(start, fixedCount); index < end; index++) {
      Revision revision = scheduled.get(index);
      long open = revision.session.open();
      if (open >= nextRecordTime) {
        known = listKnownSessions(open);
        nextRecordTime = Objects.requireNonNullElse(recordTimes.higher(open), Long.MAX_VALUE);
      }
      Session session =
          Objects.requireNonNullElse(revision.findKnownSession(open), revision.session);
      int position = Collections.binarySearch(known, session, BY_OPEN);
      List<Session> later =
          known.subList(position >= 0 ? position + 1 : -position - 1, known.size());
      fixedOutlooks.put(
          open,
          Outlook.computeOutlook(
              session.getDate(), later.size(), offset -> later.get(offset).getDate()));
    }
    fixedCount = Math.max(fixedCount, end);
  }

  private List<Session> listKnownSessions(long time) {
    return Stream.concat(scheduled.stream(), removed.stream())
        .map(revision -> revision.findKnownSession(time))
        .filter(Objects::nonNull)
        .sorted(BY_OPEN)
        .toList();
  }
}
