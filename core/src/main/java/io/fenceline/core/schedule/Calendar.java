package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
   * @param incompleteViews by the open of each begun session whose outlook the calendar's end cuts
   *     short: the sessions as it knew them. Only an extension changes such an outlook
   * @param formerCloses the closes that a change has removed, or given another next session
   */
  public record Lineage(
      ContentHash originalId,
      ContentHash version,
      Map<Long, Outlook> fixedOutlooks,
      Map<Long, Calendar> incompleteViews,
      Set<Long> formerCloses) {}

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
            : new Calendar(
                opens,
                closes,
                new Lineage(getId(), ContentHash.ZERO, Map.of(), Map.of(), Set.of()));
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
    Calendar changed = change.replaceSessions(this);
    Map<Long, Calendar> views = new HashMap<>(lineage == null ? Map.of() : lineage.incompleteViews);
    views.keySet().removeIf(open -> open < change.fixedTime());
    var currentView = new Calendar(opens, closes);
    for (int session :
        listBegunSessions(change).filter(each -> !outlooks.containsKey(opens[each])).toArray()) {
      outlooks.put(opens[session], getOutlook(session));
      if (!hasCompleteOutlook(session)) {
        views.put(opens[session], currentView);
      }
    }
    var extendedViews = new IdentityHashMap<Calendar, Calendar>();
    views.replaceAll((_, view) ->
        extendedViews.computeIfAbsent(view, _ -> view.appendSessions(changed, getLastClose())));
    views.forEach(
        (open, view) -> outlooks.put(open, view.getOutlook(view.countSessionsBefore(open))));
    views
        .entrySet()
        .removeIf(entry ->
            entry
                .getValue()
                .hasCompleteOutlook(entry.getValue().countSessionsBefore(entry.getKey())));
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
            Map.copyOf(outlooks),
            Map.copyOf(views),
            collectFormerCloses(change, changed)));
  }

  /** Adds the closes that {@code change} removes, or after which it inserts a session. */
  private Set<Long> collectFormerCloses(CalendarChange change, Calendar changed) {
    Stream<Long> movedCloses =
        IntStream.range(
                Math.max(0, findSession(change.from()) - 1), countSessionsBefore(change.to()))
            .mapToObj(session -> closes[session])
            .filter(close ->
                Arrays.binarySearch(changed.closes, close) < 0
                    || changed.countClosedSessions(findUnclosedOpen(close))
                        > changed.countClosedSessions(close));
    return Stream.concat(getFormerCloses().stream(), movedCloses)
        .collect(Collectors.toUnmodifiableSet());
  }

  private int countClosedSessions(long time) {
    int index = Arrays.binarySearch(closes, time);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the open of the first session that closes after {@code time}. */
  long findUnclosedOpen(long time) {
    int session = countClosedSessions(time);
    return session < opens.length ? opens[session] : Long.MAX_VALUE;
  }

  public Set<Long> getFormerCloses() {
    return lineage == null ? Set.of() : lineage.formerCloses;
  }

  /**
   * Returns this calendar followed by the sessions of {@code source} that open from {@code time}
   * on.
   */
  Calendar appendSessions(Calendar source, long time) {
    int start = source.countSessionsBefore(Math.max(time, getLastClose()));
    return new Calendar(
        LongStream.concat(LongStream.of(opens), LongStream.of(source.opens).skip(start)).toArray(),
        LongStream.concat(LongStream.of(closes), LongStream.of(source.closes).skip(start))
            .toArray());
  }

  private boolean hasCompleteOutlook(int session) {
    return session < opens.length - 1 && !Double.isNaN(getOutlook(session).sessionsLeftInMonth());
  }

  /** Lists the sessions near {@code change} that began before it was recorded. */
  private IntStream listBegunSessions(CalendarChange change) {
    Long recordTime = change.recordTime();
    if (recordTime == null) {
      return IntStream.empty();
    }
    return IntStream.range(
        countSessionsBefore(change.from() - OUTLOOK_DURATION),
        countSessionsBefore(Math.min(recordTime, change.to())));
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
    return LocalDate.ofEpochDay(Math.floorDiv(getMiddle(session), Times.DAY));
  }

  public long getMiddle(int session) {
    return opens[session] + (closes[session] - opens[session]) / 2;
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
