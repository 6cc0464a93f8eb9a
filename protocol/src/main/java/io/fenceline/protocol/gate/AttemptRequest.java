package io.fenceline.protocol.gate;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.lease.Lease;

/** A write under a task's lease. It fails with {@code STALE_FENCE_TOKEN} if the lease has ended. */
public interface AttemptRequest<R> extends GroupRequest<R> {
  Lease lease();

  @Override
  default GroupId groupId() {
    return lease().groupId();
  }
}
