package io.fenceline.engine.bars.fold;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Accounts for the G1 collector, which gives whole regions to an array of over half a region. */
final class HeapRegions {
  /** 0 with another collector. */
  private static final long REGION_BYTE_COUNT =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("G1HeapRegionSize")
              .getValue());

  private HeapRegions() {}

  /** Returns the heap that an array occupies, divided by its {@code byteCount}. */
  static double computeOverheadFactor(long byteCount) {
    if (REGION_BYTE_COUNT == 0 || 2 * byteCount < REGION_BYTE_COUNT) {
      return 1;
    }
    long regionCount = byteCount / REGION_BYTE_COUNT + 1;
    return (double) (regionCount * REGION_BYTE_COUNT) / byteCount;
  }
}
