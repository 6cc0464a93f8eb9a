package io.fenceline.protocol.gate;

/** The driver that evaluates a run's windows. */
public enum RunMode {
  BATCH,
  REPLAY,
  LIVE
}
