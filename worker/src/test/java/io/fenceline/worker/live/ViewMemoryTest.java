package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import org.junit.jupiter.api.Test;

class ViewMemoryTest {
  private final ViewMemory memory = new ViewMemory(1000);

  @Test
  void refusesAnAggregatorThatCanNeverFit() {
    try (var allocator = memory.openAllocator()) {
      allocator.allocate(600, 8);

      assertThatThrownBy(() -> allocator.allocate(600, 8))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
    }
    assertThat(memory.getUsedByteCount()).isZero();
  }

  @Test
  void admitsAnAggregatorOnceAnotherHasClosed() {
    try (var second = memory.openAllocator()) {
      try (var first = memory.openAllocator()) {
        first.allocate(600, 8);
        assertThatThrownBy(() -> second.allocate(600, 8))
            .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
      }

      assertThat(second.allocate(600, 8).byteSize()).isEqualTo(600);
    }
  }
}
