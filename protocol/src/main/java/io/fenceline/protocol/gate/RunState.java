package io.fenceline.protocol.gate;

/** The state of a run. A failed or cancelled run can be retried; a stopped stream has succeeded. */
public enum RunState {
  RUNNING,
  SUCCEEDED,
  FAILED,
  CANCELLED
}
