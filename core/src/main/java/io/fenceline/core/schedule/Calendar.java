package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable table of sessions. Session {@code i} lasts from {@code opens[i]} to {@code
 * closes[i]}, both inclusive.
 *
 * <p>Invariant: there is at least one session, and sessions ascend without overlap. Callers must
 * not modify the arrays.
 *
 * @param lineage null unless it results from {@link #applyChanges}. Such a calendar is never stored
 */
public record Calendar(long[] opens, long[] closes, @Nullable Lineage lineage) {
  public static final int MAX_SESSION_COUNT = 40_000;

  /** An outlook reads at most the rest of a month, and the next session. */
  private static final long OUTLOOK_DURATION = 40 * Times.DAY;

  /**
   * What a changed calendar keeps of its earlier versions.
   *
   * @param fixedOutlooks by the open of their sessions
   */
  public record Lineage(
      ContentHash originalId, ContentHash version, Map<Long, Outlook> fixedOutlooks) {}

  public Calendar(long[] opens, long[] closes) {
    this(opens, closes, null);
  }

  public Calendar {
    if (opens.length != closes.length || opens.length == 0 || opens.length > MAX_SESSION_COUNT) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "A calendar needs 1 to %d sessions, but has %d opens and %d closes"
              .formatted(MAX_SESSION_COUNT, opens.length, closes.length));
    }
    for (int session = 0; session < opens.length; session++) {
      if (closes[session] <= opens[session]
          || Long.compareUnsigned(closes[session] - opens[session], 7 * Times.DAY) > 0
          || (session > 0 && opens[session] < closes[session - 1])) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            ("Session %d (open=%s, close=%s) must close within 7 days after it opens, and must"
                    + " not open before the previous session closes")
                .formatted(
                    session + 1, Times.format(opens[session]), Times.format(closes[session])));
      }
    }
  }

  public int getSessionCount() {
    return opens.length;
  }

  public long getLastClose() {
    return closes[closes.length - 1];
  }

  /** Returns the calendar after {@code changes}, which knows this one's id without hashing. */
  public Calendar applyChanges(List<CalendarChange> changes) {
    Calendar calendar =
        lineage != null
            ? this
            : new Calendar(opens, closes, new Lineage(getId(), ContentHash.ZERO, Map.of()));
    for (CalendarChange change : changes) {
      calendar = calendar.applyChange(change);
    }
    return calendar;
  }

  private Calendar applyChange(CalendarChange change) {
    Map<Long, Outlook> outlooks = new HashMap<>(lineage == null ? Map.of() : lineage.fixedOutlooks);
    int lastFixed = countSessionsBefore(change.fixedTime()) - 1;
    for (int session = lastFixed;
        session >= 0 && opens[lastFixed] - opens[session] < OUTLOOK_DURATION;
        session--) {
      outlooks.put(opens[session], getOutlook(session));
    }
    listBegunSessions(change).forEach(session -> outlooks.put(opens[session], getOutlook(session)));
    Calendar changed = change.replaceSessions(this);
    return new Calendar(
        changed.opens,
        changed.closes,
        new Lineage(
            getId(),
            ContentHash.of(
                "%s %s %s%s"
                    .formatted(
                        getVersion(),
                        changed.getId(),
                        change.fixedTime(),
                        change.recordTime() == null ? "" : " " + change.recordTime())),
            Map.copyOf(outlooks)));
  }

  /**
   * Lists the sessions near {@code change} that began before it was recorded, except those whose
   * outlook the calendar's end cuts short. An extension completes those.
   */
  private IntStream listBegunSessions(CalendarChange change) {
    Long recordTime = change.recordTime();
    if (recordTime == null) {
      return IntStream.empty();
    }
    return IntStream.range(
            countSessionsBefore(change.from() - OUTLOOK_DURATION),
            countSessionsBefore(Math.min(recordTime, change.to())))
        .filter(session ->
            session < opens.length - 1 && !Double.isNaN(getOutlook(session).sessionsLeftInMonth()));
  }

  int countSessionsBefore(long time) {
    int index = Arrays.binarySearch(opens, time);
    return index >= 0 ? index : -index - 1;
  }

  /** Identifies the changes since the original, for caches. It is zero if there are none. */
  public ContentHash getVersion() {
    return lineage == null ? ContentHash.ZERO : lineage.version;
  }

  Outlook getOutlook(int session) {
    return findFixedOutlook(session).orElseGet(() -> Outlook.computeOutlook(this, session));
  }

  Optional<Outlook> findFixedOutlook(int session) {
    return Optional.ofNullable(lineage == null ? null : lineage.fixedOutlooks.get(opens[session]));
  }

  long findMaxSessionLength() {
    return IntStream.range(0, opens.length)
        .mapToLong(session -> closes[session] - opens[session])
        .max()
        .orElseThrow();
  }

  /**
   * Hashes each original session's open and close as big-endian 64-bit integers, in linear time.
   */
  public ContentHash getId() {
    if (lineage != null) {
      return lineage.originalId;
    }
    ByteBuffer content = ByteBuffer.allocate(opens.length * 2 * Long.BYTES);
    for (int session = 0; session < opens.length; session++) {
      content.putLong(opens[session]).putLong(closes[session]);
    }
    return ContentHash.of(content.array());
  }

  /** Returns the first session that closes at or after {@code time}, or the session count. */
  public int findSession(long time) {
    int index = Arrays.binarySearch(closes, time);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the UTC date of the middle of a session. */
  public LocalDate getDate(int session) {
    long middle = opens[session] + (closes[session] - opens[session]) / 2;
    return LocalDate.ofEpochDay(Math.floorDiv(middle, Times.DAY));
  }

  public boolean isInSession(long time) {
    int session = findSession(time);
    return session < opens.length && opens[session] <= time;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Calendar calendar
        && Arrays.equals(opens, calendar.opens)
        && Arrays.equals(closes, calendar.closes)
        && Objects.equals(lineage, calendar.lineage);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(closes);
  }
}
