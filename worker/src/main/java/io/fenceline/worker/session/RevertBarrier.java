package io.fenceline.worker.session;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.lease.Lease;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a worker from committing to a shard that lacks an acknowledged revert. A shard can lack one
 * only after an upgrade or restore, which restarts the workers, or in a new token epoch. Not
 * thread-safe.
 */
final class RevertBarrier {
  private final Runnable propagateReverts;
  private final Map<GroupId, Long> checkedTokens = new HashMap<>();
  private boolean hasPropagated;

  RevertBarrier(Runnable propagateReverts) {
    this.propagateReverts = propagateReverts;
  }

  /** Call it before asking for the first task. */
  void propagateOnce() {
    if (!hasPropagated) {
      propagateReverts.run();
      hasPropagated = true;
    }
  }

  /** Call it before working under {@code lease}. It blocks only for an epoch's first lease. */
  void propagateIfEpochIsNew(Lease lease) {
    long checkedToken = checkedTokens.getOrDefault(lease.groupId(), 0L);
    if (lease.fenceToken() - checkedToken >= Lease.MIN_EPOCH_STEP) {
      propagateReverts.run();
      checkedTokens.put(lease.groupId(), lease.fenceToken());
    }
  }
}
