package io.fenceline.store.disk;

import io.fenceline.core.Times;
import java.util.Comparator;
import java.util.List;

/** Chooses the packs to rewrite or to settle. */
final class PackSelection {

  static final long MIN_DELETION_BYTES_PER_SECOND = 64 << 20;

  /** Leaves 25 of the 60 seconds in which an orphan's space must be free for its verdict. */
  private static final long DELETION_TIMEOUT_NANOS = 35 * Times.SECOND;

  /** More blobs of a pack that has just lost some are about to die, and need no copy. */
  private static final long MIN_QUICK_IDLE_NANOS = 2 * Times.SECOND;

  private PackSelection() {}

  /**
   * Returns the packs that are at least half garbage, those with the least to copy first.
   *
   * @param isThorough also selects those that are still changing, and those that are 1% orphans
   */
  static List<PackUsage> selectGarbage(List<PackUsage> packs, boolean isThorough) {
    return packs.stream()
        .filter(pack -> isWorthReclaiming(pack, isThorough))
        .sorted(
            Comparator.comparingLong(PackUsage::liveByteCount)
                .thenComparingLong(pack -> -pack.idleNanos()))
        .toList();
  }

  /**
   * Returns the bytes a second at which the {@code selected} packs and the punchable records of
   * {@code allPacks} are freed just in time. Garbage beyond the free space goes at once, because
   * writes would otherwise fail for lack of its room.
   */
  static long computeDeletionRate(
      List<PackUsage> selected, List<PackUsage> allPacks, long freeByteCount) {
    long rate =
        Math.max(0, countGarbageBytes(selected) + countPunchableBytes(allPacks) - freeByteCount);
    for (PackUsage pack : selected) {
      rate += computeRate(pack.deadByteCount(), pack.idleNanos());
    }
    for (PackUsage pack : allPacks) {
      rate += computeRate(pack.punchableByteCount(), pack.punchableNanos());
    }
    return Math.max(rate, MIN_DELETION_BYTES_PER_SECOND);
  }

  static long countGarbageBytes(List<PackUsage> packs) {
    return packs.stream().mapToLong(PackUsage::deadByteCount).sum();
  }

  static long countPunchableBytes(List<PackUsage> packs) {
    return packs.stream().mapToLong(PackUsage::punchableByteCount).sum();
  }

  /** Returns whether the pack has no garbage to reclaim, and has stopped changing. */
  static boolean canSettle(PackUsage pack) {
    return pack.punchableByteCount() == 0
        && pack.idleNanos() >= MIN_QUICK_IDLE_NANOS
        && !isWorthReclaiming(pack, true);
  }

  private static long computeRate(long byteCount, long ageNanos) {
    return byteCount / Math.max(1, (DELETION_TIMEOUT_NANOS - ageNanos) / Times.SECOND);
  }

  private static boolean isWorthReclaiming(PackUsage pack, boolean isThorough) {
    if (pack.liveBlobCount() == 0) {
      return true;
    }
    boolean isHalfGarbage = pack.deadByteCount() >= pack.liveByteCount();
    return isThorough
        ? isHalfGarbage || 100 * pack.orphanByteCount() >= pack.getByteCount()
        : isHalfGarbage && pack.idleNanos() >= MIN_QUICK_IDLE_NANOS;
  }
}
