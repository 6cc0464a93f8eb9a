package io.fenceline.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.core.disk.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapPrefaulterTest {
  @Test
  void mapsOnlyAheadOfWhatHasSurvived() {
    assertThat(HeapPrefaulter.chooseByteCount(40 << 20, 2L << 30)).isZero();
    assertThat(HeapPrefaulter.chooseByteCount(200 << 20, 2L << 30)).isEqualTo(1_200 << 20);
    assertThat(HeapPrefaulter.chooseByteCount(1 << 30, 2L << 30)).isEqualTo(2L << 30);
  }

  @Test
  void keepsAQuarterOfAFixedHeapMappedBeyondWhatHasSurvived() {
    assertThat(HeapPrefaulter.chooseFixedHeapByteCount(0, 8L << 30, 0)).isEqualTo(32 << 20);
    assertThat(HeapPrefaulter.chooseFixedHeapByteCount(0, 8L << 30, 2L << 30)).isEqualTo(2L << 30);
    assertThat(HeapPrefaulter.chooseFixedHeapByteCount(1 << 30, 8L << 30, 0)).isEqualTo(3L << 30);
    assertThat(HeapPrefaulter.chooseFixedHeapByteCount(7L << 30, 8L << 30, 0)).isEqualTo(8L << 30);
  }

  @Test
  void mapsEachPageOfAFixedHeapOnceFromBothEnds() {
    long pageByteCount = LinuxCalls.HUGE_PAGE_BYTE_COUNT;

    assertThat(
            LongStream.range(0, 15)
                .map(index ->
                    HeapPrefaulter.getFixedHeapOffset(15 * pageByteCount, index * pageByteCount))
                .map(offset -> offset / pageByteCount))
        .containsExactly(14L, 13L, 0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L);
  }

  /** A JDK that describes its heap differently would silently disable the prefaulter. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void findsTheWritableStartOfTheHeap() {
    assumeTrue(
        ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("G1"));

    long address = HeapPrefaulter.findHeapAddress().orElseThrow();

    assertThat(LinuxCalls.populateHugePage(MemorySegment.ofAddress(address))).isTrue();
  }
}
