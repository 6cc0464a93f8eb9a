package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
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

  /**
   * What a changed calendar keeps of its earlier versions.
   *
   * @param fixedOutlooks those that the current sessions do not give, by the open of their sessions
   * @param formerCloses see {@link #getFormerCloses}
   */
  public record Lineage(
      ContentHash originalId,
      ContentHash version,
      Calendar original,
      List<CalendarChange> changes,
      Map<Long, Outlook> fixedOutlooks,
      Map<Long, Long> formerCloses) {}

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
    if (lineage == null) {
      return new Calendar(
              opens,
              closes,
              new Lineage(getId(), ContentHash.ZERO, this, List.of(), Map.of(), Map.of()))
          .applyChanges(changes);
    }
    return changes.isEmpty()
        ? this
        : CalendarHistory.replayChanges(
            lineage.original, Stream.concat(lineage.changes.stream(), changes.stream()).toList());
  }

  int countClosedSessions(long time) {
    int index = Arrays.binarySearch(closes, time);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /**
   * Maps each close that a change has replaced, or given another next session, to the latest close
   * that directly followed it in an earlier version, or {@link Long#MAX_VALUE} if it ended one.
   */
  public Map<Long, Long> getFormerCloses() {
    return lineage == null ? Map.of() : lineage.formerCloses;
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
    return findFixedOutlook(session)
        .orElseGet(() ->
            Outlook.computeOutlook(
                getDate(session),
                opens.length - session - 1,
                offset -> getDate(session + 1 + offset)));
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
    return new Session(opens[session], closes[session]).getDate();
  }

  public long getMiddle(int session) {
    return new Session(opens[session], closes[session]).getMiddle();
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
