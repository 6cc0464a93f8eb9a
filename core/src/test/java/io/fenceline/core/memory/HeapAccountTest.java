package io.fenceline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.FencelineException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HeapAccountTest {
  private final HeapAccount account = new HeapAccount(8_000);
  private final HeapAccount.Budget buffers =
      account.openBudget(MemoryUse.FOLD_BUFFERS, Long.MAX_VALUE);

  @Test
  void cachesShareWhatReservationsLeave() {
    AtomicLong strings =
        account.addCache(MemoryUse.AGGREGATOR_STRINGS, new AtomicLong(), AtomicLong::set);
    AtomicLong segments =
        account.addCache(MemoryUse.SMALL_SEGMENTS, new AtomicLong(), AtomicLong::set);
    assertThat(strings).hasValue(2_000);

    account.addBytes(MemoryUse.COMPUTATIONS, 4_200);
    assertThat(strings).hasValue(1_000);
    assertThat(segments).hasValue(320);

    buffers.acquireBytes(4_000);
    assertThat(strings).hasValue(250);

    buffers.releaseBytes(4_000);
    account.addBytes(MemoryUse.COMPUTATIONS, -4_200);
    assertThat(strings).hasValue(2_000);
  }

  @Test
  void secondBufferWaitsForTheMemoryOfOtherUses() throws InterruptedException {
    account.addBytes(MemoryUse.COMPUTATIONS, 4_800);
    buffers.acquireBytes(1_000);
    Thread waiter = startWaiter(100);

    account.addBytes(MemoryUse.COMPUTATIONS, -1_000);
    waiter.join();

    assertThat(account.getByteCount(MemoryUse.FOLD_BUFFERS)).isEqualTo(1_100);
  }

  @Test
  void smallBufferDoesNotOvertakeAWaitingOne() throws InterruptedException {
    buffers.acquireBytes(3_000);
    Thread large = startWaiter(2_000);
    Thread small = startWaiter(1);
    assertThat(account.getReservedByteCount()).isEqualTo(3_000);

    buffers.releaseBytes(3_000);
    large.join();
    small.join();

    assertThat(account.getReservedByteCount()).isEqualTo(2_001);
  }

  @Test
  void interruptedWaiterLeavesTheQueue() {
    buffers.acquireBytes(3_000);
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> buffers.acquireBytes(2_000)).isInstanceOf(FencelineException.class);

    assertThat(Thread.interrupted()).isTrue();
    buffers.acquireBytes(1_000);
    assertThat(account.getReservedByteCount()).isEqualTo(4_000);
  }

  private Thread startWaiter(long byteCount) {
    Thread thread = Thread.ofPlatform().start(() -> buffers.acquireBytes(byteCount));
    while (thread.getState() != Thread.State.WAITING) {
      assertThat(thread.isAlive()).isTrue();
      Thread.onSpinWait();
    }
    return thread;
  }
}
