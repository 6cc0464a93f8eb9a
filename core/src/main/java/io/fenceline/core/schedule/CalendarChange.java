package io.fenceline.core.schedule;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a calendar's sessions that overlap the time between {@code from} and {@code to}.
 *
 * @param fixedTime the time through which results may have been published before this change
 * @param recordTime when it was recorded, or null if a release before 0.5.0 recorded it
 * @param correctionEnd the start of the first UTC date that an update does not correct, or null if
 *     it is no update
 */
public record CalendarChange(
    long from,
    long to,
    long[] opens,
    long[] closes,
    long fixedTime,
    @Nullable Long recordTime,
    @Nullable Long correctionEnd) {

  public CalendarChange(long from, long to, long[] opens, long[] closes, long fixedTime) {
    this(from, to, opens, closes, fixedTime, null, null);
  }

  public CalendarChange withRecordTime(long time) {
    return new CalendarChange(from, to, opens, closes, fixedTime, time, null);
  }

  /** Returns the least change that gives {@code calendar} the sessions of {@code target}. */
  public static Optional<CalendarChange> findChange(
      Calendar calendar, Calendar target, long fixedTime) {
    int maxCount = Math.min(calendar.getSessionCount(), target.getSessionCount());
    int start = 0;
    while (start < maxCount && isSameSession(calendar, start, target, start)) {
      start++;
    }
    int end = calendar.getSessionCount();
    int targetEnd = target.getSessionCount();
    while (Math.min(end, targetEnd) > start
        && isSameSession(calendar, end - 1, target, targetEnd - 1)) {
      end--;
      targetEnd--;
    }
    if (start == end && start == targetEnd) {
      return Optional.empty();
    }
    return Optional.of(
        new CalendarChange(
            Math.min(
                start < end ? calendar.opens()[start] : Long.MAX_VALUE,
                start < targetEnd ? target.opens()[start] : Long.MAX_VALUE),
            Math.max(
                start < end ? calendar.closes()[end - 1] : Long.MIN_VALUE,
                start < targetEnd ? target.closes()[targetEnd - 1] : Long.MIN_VALUE),
            Arrays.copyOfRange(target.opens(), start, targetEnd),
            Arrays.copyOfRange(target.closes(), start, targetEnd),
            fixedTime));
  }

  /**
   * Returns this change as an update of {@code calendar} that is recorded at {@code now}. It
   * corrects the dates whose sessions have all closed by then, both before and after the change.
   */
  public CalendarChange toUpdate(Calendar calendar, long now) {
    long end =
        Math.min(findUnclosedDate(calendar, now), findUnclosedDate(replaceSessions(calendar), now));
    return new CalendarChange(from, to, opens, closes, fixedTime, now, end);
  }

  /** Returns the start of the date of the first session that closes after {@code time}. */
  private static long findUnclosedDate(Calendar calendar, long time) {
    int session = calendar.countClosedSessions(time);
    return session < calendar.getSessionCount()
        ? calendar.getDate(session).toEpochDay() * Times.DAY
        : Long.MAX_VALUE;
  }

  /** Lists the dates of {@code calendar} that this change corrects to have fewer sessions. */
  public List<LocalDate> listCorrectedClosures(Calendar calendar) {
    Map<LocalDate, Long> oldCounts = countSessionsByDate(calendar);
    Map<LocalDate, Long> newCounts = countSessionsByDate(replaceSessions(calendar));
    return Session.listSessions(calendar.opens(), calendar.closes()).stream()
        .filter(this::correctsSession)
        .map(Session::getDate)
        .filter(date -> newCounts.getOrDefault(date, 0L) < oldCounts.getOrDefault(date, 0L))
        .distinct()
        .toList();
  }

  private static Map<LocalDate, Long> countSessionsByDate(Calendar calendar) {
    return Session.listSessions(calendar.opens(), calendar.closes()).stream()
        .collect(Collectors.groupingBy(Session::getDate, Collectors.counting()));
  }

  boolean correctsSession(Session session) {
    return correctionEnd != null && session.getMiddle() < correctionEnd;
  }

  private static boolean isSameSession(
      Calendar left, int leftSession, Calendar right, int rightSession) {
    return left.opens()[leftSession] == right.opens()[rightSession]
        && left.closes()[leftSession] == right.closes()[rightSession];
  }

  /** Returns the sessions of {@code calendar} after this change, as a new calendar. */
  public Calendar replaceSessions(Calendar calendar) {
    int start = calendar.countClosedSessions(from);
    int end = calendar.countSessionsBefore(to);
    return new Calendar(
        replaceRange(calendar.opens(), start, end, opens),
        replaceRange(calendar.closes(), start, end, closes));
  }

  private static long[] replaceRange(long[] times, int start, int end, long[] replacement) {
    return LongStream.concat(
            LongStream.concat(Arrays.stream(times, 0, start), Arrays.stream(replacement)),
            Arrays.stream(times, end, times.length))
        .toArray();
  }

  /** Refuses this change unless it keeps the flow ids, and all bars through {@link #fixedTime}. */
  public void checkApplicable(Calendar calendar) {
    Calendar changed = replaceSessions(calendar);
    if (from < calendar.closes()[0]) {
      throw createError(
          "No session can be changed or added before %s, because bars are numbered from there. Add a calendar with another name"
              .formatted(Times.format(calendar.closes()[0])));
    }
    if (changed.getLastClose() <= calendar.opens()[calendar.getSessionCount() - 1]) {
      throw createError("The last session cannot be removed. Extend the calendar first");
    }
    if (Math.max(Times.DAY, changed.findMaxSessionLength())
        != Math.max(Times.DAY, calendar.findMaxSessionLength())) {
      throw createError(
          "The longest session cannot change where it exceeds 24 hours, because flow ids cover it. Add a calendar with another name");
    }
    if (!IntStream.range(
            0,
            Math.max(
                calendar.countSessionsBefore(fixedTime), changed.countSessionsBefore(fixedTime)))
        .allMatch(session -> keepsFixedBars(calendar, changed, session))) {
      throw createError(
          "The change from %s would alter windows that may be published: runs have used the calendar through %s. Change only later times, or add a calendar with another name"
              .formatted(Times.format(from), Times.format(fixedTime)));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CalendarChange change
        && from == change.from
        && to == change.to
        && fixedTime == change.fixedTime
        && Objects.equals(recordTime, change.recordTime)
        && Objects.equals(correctionEnd, change.correctionEnd)
        && Arrays.equals(opens, change.opens)
        && Arrays.equals(closes, change.closes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(from);
  }

  private boolean keepsFixedBars(Calendar calendar, Calendar changed, int session) {
    return session < Math.min(calendar.getSessionCount(), changed.getSessionCount())
        && calendar.opens()[session] == changed.opens()[session]
        && (calendar.closes()[session] == changed.closes()[session]
            || (Math.min(calendar.closes()[session], changed.closes()[session]) > fixedTime
                && calendar.getDate(session).equals(changed.getDate(session))));
  }

  private static FencelineException createError(String message) {
    return new FencelineException(ErrorCode.INVALID_STATE, message);
  }
}
