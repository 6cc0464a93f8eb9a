package io.fenceline.testing.faults.history;

/** What a client knows about a write. */
public enum Outcome {
  ACKNOWLEDGED,
  /** The only transmission was refused, so the write must have no effect. */
  REJECTED,
  /** A transmission got no definite answer, so the write may take effect once. */
  UNKNOWN
}
