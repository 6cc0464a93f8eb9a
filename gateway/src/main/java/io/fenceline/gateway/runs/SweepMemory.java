package io.fenceline.gateway.runs;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.gateway.http.MemoryBudget;

/**
 * One sweep's reservation for its plans and definitions. A sweep reserves once, so waiting sweeps
 * hold nothing and cannot block each other. Not thread-safe.
 */
final class SweepMemory implements AutoCloseable {
  private static final MemoryBudget ALL_SWEEPS = MemoryBudget.createFor(MemoryUse.SWEEP_PLANS);

  private final MemoryBudget share;
  private long reservedByteCount;

  SweepMemory(String user) {
    share = ALL_SWEEPS.getShare(user);
  }

  /** Waits briefly, and then refuses with {@code OVERLOADED}. */
  void reserveBytes(long byteCount) {
    share.acquireBytes(
        byteCount,
        "The sweeps that the gateway is planning hold its memory. Retry later, or add gateways");
    reservedByteCount += byteCount;
  }

  @Override
  public void close() {
    share.releaseBytes(reservedByteCount);
  }
}
