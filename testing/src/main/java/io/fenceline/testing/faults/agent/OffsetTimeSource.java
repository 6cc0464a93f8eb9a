package io.fenceline.testing.faults.agent;

import io.fenceline.core.TimeSource;

/** A wall clock that is wrong by the offset in the node's {@link NodeConditions}. */
public final class OffsetTimeSource implements TimeSource {
  @Override
  public long getWallNanos() {
    return SYSTEM.getWallNanos() + FaultAgent.getConditions().clockOffsetNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return SYSTEM.getMonotonicNanos();
  }
}
