package io.fenceline.benchmarks.desk.data;

import java.util.SplittableRandom;

/** How a record deviates from one punctual version. 2% are late, revised or cancelled. */
enum Irregularity {
  NONE,
  LATE,
  REVISED,
  CANCELLED;

  static Irregularity draw(SplittableRandom random) {
    int permille = random.nextInt(1_000);
    return permille >= 20 ? NONE : permille >= 14 ? LATE : permille >= 2 ? REVISED : CANCELLED;
  }
}
