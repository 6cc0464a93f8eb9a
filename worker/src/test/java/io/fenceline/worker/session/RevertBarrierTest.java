package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.lease.Lease;
import org.junit.jupiter.api.Test;

class RevertBarrierTest {
  private static final long EPOCH_START = 5 + Lease.MIN_EPOCH_STEP;

  private int propagationCount;
  private boolean isUnavailable;
  private final RevertBarrier barrier =
      new RevertBarrier(() -> {
        if (isUnavailable) {
          throw new IllegalStateException("The catalog is unavailable");
        }
        propagationCount++;
      });

  @Test
  void propagatesAtTheFirstLeaseOfEachShardsNewEpoch() {
    checkLease(0, 4);
    assertThat(propagationCount).isZero();

    checkLease(0, EPOCH_START);
    checkLease(0, EPOCH_START + 1);
    assertThat(propagationCount).isEqualTo(1);

    checkLease(1, EPOCH_START);
    checkLease(0, EPOCH_START + 2 + Lease.MIN_EPOCH_STEP);
    assertThat(propagationCount).isEqualTo(3);
  }

  @Test
  void repeatsAFailedPropagation() {
    isUnavailable = true;
    assertThatThrownBy(barrier::propagateOnce).hasMessageContaining("unavailable");
    assertThatThrownBy(() -> checkLease(0, EPOCH_START)).hasMessageContaining("unavailable");

    isUnavailable = false;
    barrier.propagateOnce();
    barrier.propagateOnce();
    checkLease(0, EPOCH_START);

    assertThat(propagationCount).isEqualTo(2);
  }

  private void checkLease(int shardIndex, long fenceToken) {
    barrier.propagateIfEpochIsNew(
        new Lease(GroupId.ofGateShard(shardIndex), "task", new NodeId("worker-1"), fenceToken));
  }
}
