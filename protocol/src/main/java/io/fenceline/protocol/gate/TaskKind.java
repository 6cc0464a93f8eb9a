package io.fenceline.protocol.gate;

/** What a task does with its range of windows. */
public enum TaskKind {
  /** Computes the windows as fast as it can, in one task slot. */
  RANGE,
  /** Computes the windows as a clock reaches them: a live run or a paced replay. Takes no slot. */
  STREAM,
  /** Merges a stream's small publications, in one task slot. */
  ROLL_UP
}
