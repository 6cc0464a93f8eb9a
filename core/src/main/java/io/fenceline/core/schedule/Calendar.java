package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * An immutable table of sessions. Session {@code i} lasts from {@code opens[i]} to {@code
 * closes[i]}, both inclusive.
 *
 * <p>Invariant: there is at least one session, and sessions ascend without overlap. Callers must
 * not modify the arrays.
 */
public record Calendar(long[] opens, long[] closes) {
  public static final int MAX_SESSION_COUNT = 40_000;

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

  long findMaxSessionLength() {
    return IntStream.range(0, opens.length)
        .mapToLong(session -> closes[session] - opens[session])
        .max()
        .orElseThrow();
  }

  /** Hashes each session's open and close as big-endian 64-bit integers. Linear in the sessions. */
  public ContentHash getId() {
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
  LocalDate getDate(int session) {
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
        && Arrays.equals(closes, calendar.closes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(closes);
  }
}
