package io.fenceline.flow.operator;

/** Selects the bars that a time-series operator counts. */
public enum Scope {
  /** Consecutive bars. */
  ALL,
  /** Consecutive bars, of which those in earlier sessions are null. */
  SESSION,
  /** The bar with the current bar's number in each session. */
  TIME_OF_DAY
}
