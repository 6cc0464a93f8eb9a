package io.fenceline.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.core.disk.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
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
