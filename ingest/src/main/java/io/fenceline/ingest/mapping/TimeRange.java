package io.fenceline.ingest.mapping;

import io.fenceline.core.Times;
import java.time.Instant;

/** The times that a record can have. Each method refuses a result outside them. */
final class TimeRange {
  static final long MIN_TIME = Times.parse("1678-01-01");
  static final long MAX_TIME = Times.parse("2262-01-01") - 1;
  static final String VIOLATION = "is outside the supported years 1678 to 2261";

  private TimeRange() {}

  static long addDuration(long time, long nanos) {
    if (nanos > 0 ? time > MAX_TIME - nanos : time < MIN_TIME - nanos) {
      throw new CellException(VIOLATION);
    }
    return time + nanos;
  }

  static long toNanos(Instant instant) {
    long second = instant.getEpochSecond();
    if (second < MIN_TIME / Times.SECOND || second > MAX_TIME / Times.SECOND) {
      throw new CellException(VIOLATION);
    }
    return Times.toNanos(instant);
  }
}
