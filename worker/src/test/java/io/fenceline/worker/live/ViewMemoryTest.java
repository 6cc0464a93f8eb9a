package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.segment.ScratchMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewMemoryTest {
  private static final int SLAB_BYTE_COUNT = 4_096;

  private ViewMemory memory;

  @BeforeEach
  void createMemory(@TempDir Path directory) {
    memory = new ViewMemory(new ScratchMemory(directory), SLAB_BYTE_COUNT, 2 * SLAB_BYTE_COUNT);
  }

  @Test
  void spillsToFilesAndThenRefusesOnlyTheFullAggregator() {
    SegmentAllocator allocator = memory.createAllocator(Arena::ofAuto);
    List<MemorySegment> slabs =
        List.of(allocator.allocate(SLAB_BYTE_COUNT), allocator.allocate(SLAB_BYTE_COUNT));

    assertThatThrownBy(() -> allocator.allocate(SLAB_BYTE_COUNT))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
    assertThat(slabs).map(MemorySegment::isMapped).containsExactly(false, true);
    assertThat(memory.createAllocator(Arena::ofAuto).allocate(SLAB_BYTE_COUNT).byteSize())
        .isEqualTo(SLAB_BYTE_COUNT);
  }

  @Test
  void doesNotCountUnreachableMemory() {
    SegmentAllocator allocator = memory.createAllocator(Arena::ofAuto);

    for (int index = 0; index < 6; index++) {
      assertThat(allocator.allocate(SLAB_BYTE_COUNT).byteSize()).isEqualTo(SLAB_BYTE_COUNT);
    }
  }

  @Test
  void reusesTheNativeBudgetOfAClosedArena() {
    for (int index = 0; index < 2; index++) {
      try (Arena arena = Arena.ofConfined()) {
        assertThat(memory.createAllocator(() -> arena).allocate(SLAB_BYTE_COUNT).isMapped())
            .isFalse();
      }
    }
  }
}
