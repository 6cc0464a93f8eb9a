package io.fenceline.core;

/** The order in which work gets a shared resource, most urgent first. No class starves. */
public enum Urgency {
  /** A feed batch or a live window. */
  LIVE,
  /** A short run, for which a user waits. */
  SHORT,
  LONG,
  /** An import, a compaction, a roll-up, a repair or a cache. */
  BACKGROUND
}
