package io.fenceline.flow.check;

/** A distance from the current bar. A session has at least one bar, and can have any number. */
record BarAge(long sessionCount, long barCount) {
  static final BarAge ZERO = new BarAge(0, 0);

  BarAge addAge(BarAge other) {
    return new BarAge(sessionCount + other.sessionCount, barCount + other.barCount);
  }

  BarAge subtractAge(BarAge other) {
    return new BarAge(sessionCount - other.sessionCount, barCount - other.barCount);
  }

  BarAge computeLowerBound(BarAge other) {
    return new BarAge(
        Math.min(sessionCount, other.sessionCount), Math.min(barCount, other.barCount));
  }

  BarAge computeUpperBound(BarAge other) {
    return addAge(other).subtractAge(computeLowerBound(other));
  }

  /** Tells whether this is the greater age for some lengths of the sessions. */
  boolean canExceed(BarAge other) {
    return sessionCount > other.sessionCount
        || sessionCount + barCount > other.sessionCount + other.barCount;
  }
}
