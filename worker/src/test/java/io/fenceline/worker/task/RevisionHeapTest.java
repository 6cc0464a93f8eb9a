package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.worker.memory.MemoryPool;
import org.junit.jupiter.api.Test;

class RevisionHeapTest {
  private final MemoryPool pool = new MemoryPool(new HeapAccount(Runtime.getRuntime().maxMemory()));

  /** {@code OVERLOADED} is retried, and each retry would need the same memory. */
  @Test
  void growthBesideTheFeedEndsWithLimitExceeded() {
    pool.openReservation(MemoryPool.Use.LIVE, "The live feed").growTo(pool.getLimit() / 10);
    var heap = new RevisionHeap(pool.openReservation(MemoryPool.Use.LIVE, "A fold"));

    assertThatThrownBy(
            () -> {
              for (int chunkIndex = 0; chunkIndex < 200; chunkIndex++) {
                heap.tryAddBytes(pool.getLimit() / 100);
              }
            })
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
  }
}
