package io.fenceline.core.schedule;

import io.fenceline.core.Times;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** The times of one session of a {@link Calendar}. */
record Session(long open, long close) {

  static List<Session> listSessions(long[] opens, long[] closes) {
    return IntStream.range(0, opens.length)
        .mapToObj(index -> new Session(opens[index], closes[index]))
        .toList();
  }

  long getMiddle() {
    return open + (close - open) / 2;
  }

  /** Returns the UTC date of the middle. */
  LocalDate getDate() {
    return LocalDate.ofEpochDay(Math.floorDiv(getMiddle(), Times.DAY));
  }
}
