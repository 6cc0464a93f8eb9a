package io.fenceline.core.schedule;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares outlooks after random changes with a model that copies every version of the calendar.
 * The model's sessions have ids, which {@link Calendar} must infer from their times.
 */
class CalendarModelTest {
  private static final long FIRST_DAY = LocalDate.of(2024, 5, 13).toEpochDay();

  private record Session(int id, long open, long close) {
    long getDay() {
      return (open + (close - open) / 2) / Times.DAY;
    }
  }

  /** {@code recordedIds} are the sessions whose changes became known at {@code recordTime}. */
  private record Version(
      long recordTime, Map<Integer, Session> sessions, Set<Integer> recordedIds) {}

  @Test
  void outlookIsThatOfTheVersionAtTheSessionsOpen() {
    int changeCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var model = new Model(seed);
      Calendar original = createCalendar(model.getSessions().values());
      for (int step = 0; step < 16; step++) {
        model.applyRandomChange();
        Calendar calendar = original.applyChanges(model.changes);
        List<Session> sessions = sortSessions(model.getSessions().values());
        for (int index = 0; index < sessions.size(); index++) {
          assertThat(calendar.getOutlook(index))
              .as("seed=%d, step=%d, session=%d", seed, step, index)
              .isEqualTo(model.computeOutlook(sessions.get(index)));
        }
      }
      changeCount += model.changes.size();
    }
    assertThat(changeCount).isGreaterThan(15_000);
  }

  private static List<Session> sortSessions(Collection<Session> sessions) {
    return sessions.stream().sorted(comparingLong(Session::open)).toList();
  }

  private static Calendar createCalendar(Collection<Session> sessions) {
    return new Calendar(
        sortSessions(sessions).stream().mapToLong(Session::open).toArray(),
        sortSessions(sessions).stream().mapToLong(Session::close).toArray());
  }

  private static final class Model {
    private final SplittableRandom random;
    private final List<Version> versions = new ArrayList<>();
    private final List<CalendarChange> changes = new ArrayList<>();
    private final Map<Integer, Outlook> fixedOutlooks = new HashMap<>();

    /** The last times of every session, including the removed ones. */
    private final Map<Integer, Session> allSessions = new HashMap<>();

    private Map<Integer, Session> previousSessions;
    private long now = (FIRST_DAY + 12) * Times.DAY;
    private long fixedTime = Long.MIN_VALUE;
    private int nextId;

    Model(int seed) {
      random = new SplittableRandom(seed);
      addWeekdays(allSessions, FIRST_DAY, random.nextInt(14, 35));
      previousSessions = Map.copyOf(allSessions);
      versions.add(new Version(Long.MIN_VALUE, new HashMap<>(allSessions), Set.of()));
    }

    Map<Integer, Session> getSessions() {
      return versions.getLast().sessions;
    }

    Outlook computeOutlook(Session session) {
      Map<Integer, Session> known =
          versions.reversed().stream()
              .filter(version -> version.recordTime <= session.open)
              .findFirst()
              .orElseThrow()
              .sessions;
      Session scheduled = known.getOrDefault(session.id, session);
      List<Long> laterDays =
          known.values().stream()
              .filter(other -> other.open > scheduled.open)
              .map(Session::getDay)
              .toList();
      LocalDate date = LocalDate.ofEpochDay(scheduled.getDay());
      long weekEnd = date.with(DayOfWeek.SUNDAY).toEpochDay();
      long monthEnd = YearMonth.from(date).atEndOfMonth().toEpochDay();
      long count = laterDays.stream().filter(day -> day <= monthEnd).count();
      boolean coversMonth =
          scheduled.getDay() == monthEnd || laterDays.stream().anyMatch(day -> day >= monthEnd);
      return fixedOutlooks.getOrDefault(
          session.id,
          new Outlook(
              laterDays.stream().noneMatch(day -> day <= weekEnd),
              count == 0,
              coversMonth ? (double) count : Double.NaN));
    }

    void applyRandomChange() {
      now += random.nextLong(random.nextInt(3) == 0 ? 2 * Times.DAY : Times.DAY / 6);
      if (random.nextInt(8) == 0) {
        fixedTime = Math.max(fixedTime, now + random.nextLong(-9 * Times.DAY, Times.DAY));
        getSessions().values().stream()
            .filter(session -> session.open < fixedTime)
            .forEach(session -> fixedOutlooks.put(session.id, computeOutlook(session)));
      }
      Map<Integer, Session> target = new HashMap<>(getSessions());
      long day = now / Times.DAY + (random.nextBoolean() ? 0 : random.nextInt(-3, 4));
      boolean isUpdate = random.nextInt(6) > 0;
      if (!isUpdate) {
        target.values().removeIf(session -> session.getDay() == day);
      } else if (random.nextInt(6) == 0) {
        target = new HashMap<>(previousSessions);
      } else if (random.nextInt(8) == 0) {
        moveToDay(target, day, day + (random.nextBoolean() ? 1 : -1));
      } else {
        editDays(target, day);
      }
      if (recordChange(target, isUpdate)) {
        addVersion(target, isUpdate);
      }
    }

    /** Returns false if {@code target} is unchanged or refused. */
    private boolean recordChange(Map<Integer, Session> target, boolean isUpdate) {
      Calendar calendar = createCalendar(getSessions().values());
      CalendarChange change;
      try {
        change =
            CalendarChange.findChange(calendar, createCalendar(target.values()), fixedTime)
                .orElse(null);
        if (change == null) {
          return false;
        }
        change.checkApplicable(calendar);
      } catch (FencelineException _) {
        return false;
      }
      changes.add(isUpdate ? change.toUpdate(calendar, now) : change.withRecordTime(now));
      return true;
    }

    private void addVersion(Map<Integer, Session> target, boolean isUpdate) {
      previousSessions = Map.copyOf(getSessions());
      long lastClose = createCalendar(previousSessions.values()).getLastClose();
      long firstUnclosedDay =
          Stream.concat(previousSessions.values().stream(), target.values().stream())
              .filter(session -> session.close > now)
              .mapToLong(Session::getDay)
              .min()
              .orElse(Long.MAX_VALUE);
      Set<Integer> recordedIds = new HashSet<>();
      for (int id = 0; id < nextId; id++) {
        Session before = previousSessions.get(id);
        Session after = target.get(id);
        if (Objects.equals(before, after)) {
          continue;
        }
        boolean isPast =
            Stream.of(before, after)
                .allMatch(session -> session == null || session.getDay() < firstUnclosedDay);
        boolean isExtension =
            after != null && after.open >= lastClose && !allSessions.containsKey(id);
        if (isExtension || (isUpdate && isPast)) {
          correctVersions(id, target);
        } else {
          recordedIds.add(id);
        }
      }
      versions.add(new Version(now, target, recordedIds));
      allSessions.putAll(target);
    }

    private void correctVersions(int id, Map<Integer, Session> target) {
      for (Version version : versions.reversed()) {
        version.sessions.compute(id, (_, _) -> target.get(id));
        if (version.recordedIds.contains(id)) {
          return;
        }
      }
    }

    /** Leaves a session between edited days, or a removal and an addition would equal a move. */
    private void editDays(Map<Integer, Session> target, long day) {
      List<Long> days = target.values().stream().map(Session::getDay).sorted().toList();
      editDay(target, day);
      for (long other : new long[] {day - random.nextInt(9), day + random.nextInt(9)}) {
        if (random.nextBoolean()
            && days.stream()
                .anyMatch(each -> each > Math.min(day, other) && each < Math.max(day, other))) {
          editDay(target, other);
        }
      }
      if (random.nextInt(6) == 0) {
        long lastDay =
            Stream.concat(allSessions.values().stream(), target.values().stream())
                .mapToLong(Session::getDay)
                .max()
                .orElseThrow();
        addWeekdays(target, lastDay + 1, random.nextInt(1, 9));
      }
    }

    private void editDay(Map<Integer, Session> target, long day) {
      List<Session> sessions = listSessions(target, day);
      if (sessions.isEmpty() || random.nextInt(8) == 0) {
        putSession(target, generateSession(allocateId(day, Long.MIN_VALUE), day));
        return;
      }
      int index = random.nextInt(sessions.size());
      Session session = sessions.get(index);
      Session moved = generateSession(session.id, day);
      switch (random.nextInt(6)) {
        case 0 -> target.remove(session.id);
        case 1 -> putSession(target, new Session(session.id, moved.open, session.close));
        case 2 -> putSession(target, new Session(session.id, session.open, moved.close));
        case 3 -> {
          long[] gap = random.longs(2, session.open, session.close).sorted().toArray();
          putSession(target, new Session(session.id, session.open, gap[0]));
          putSession(target, new Session(allocateId(day, session.close), gap[1], session.close));
        }
        case 4 -> {
          sessions.stream().skip(index).forEach(merged -> target.remove(merged.id));
          putSession(target, new Session(session.id, session.open, sessions.getLast().close));
        }
        default -> putSession(target, moved);
      }
    }

    private void moveToDay(Map<Integer, Session> target, long day, long newDay) {
      List<Session> sessions = listSessions(target, day);
      long lastDay = sortSessions(target.values()).getLast().getDay();
      if (sessions.size() == 1
          && Math.max(day, newDay) < lastDay
          && listSessions(allSessions, day).equals(sessions)
          && listSessions(allSessions, newDay).isEmpty()) {
        putSession(target, generateSession(sessions.getFirst().id, newDay));
      }
    }

    /**
     * A session that is added to {@code day} restores a removed one, preferably with its {@code
     * close}.
     */
    private int allocateId(long day, long close) {
      return listSessions(allSessions, day).stream()
          .sorted(comparing(session -> session.close != close))
          .map(Session::id)
          .filter(id -> !getSessions().containsKey(id))
          .findFirst()
          .orElseGet(() -> nextId++);
    }

    private void addWeekdays(Map<Integer, Session> target, long firstDay, int dayCount) {
      for (long day = firstDay; day < firstDay + dayCount; day++) {
        if (LocalDate.ofEpochDay(day).getDayOfWeek().getValue() <= 5) {
          putSession(target, generateSession(nextId++, day));
        }
      }
    }

    private Session generateSession(int id, long day) {
      long[] times = random.longs(2, day * Times.DAY, (day + 1) * Times.DAY).sorted().toArray();
      return new Session(id, times[0], times[1]);
    }

    private static void putSession(Map<Integer, Session> target, Session session) {
      target.put(session.id, session);
    }

    private static List<Session> listSessions(Map<Integer, Session> sessions, long day) {
      return sortSessions(sessions.values()).stream()
          .filter(session -> session.getDay() == day)
          .toList();
    }
  }
}
