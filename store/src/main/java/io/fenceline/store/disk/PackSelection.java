package io.fenceline.store.disk;

import io.fenceline.core.BlobRef;
import io.fenceline.core.Times;
import java.util.Comparator;
import java.util.List;

/** Chooses the packs to rewrite. */
final class PackSelection {
  static final long ARCHIVE_BYTE_COUNT = 2L << 30;
  static final long MIN_DELETION_BYTES_PER_SECOND = 64 << 20;

  /** Leaves 25 of the 60 seconds in which an orphan's space must be free for its verdict. */
  private static final long DELETION_TIMEOUT_NANOS = 35 * Times.SECOND;

  /** More blobs of a pack that has just lost some are about to die, and need no copy. */
  private static final long MIN_QUICK_IDLE_NANOS = 2 * Times.SECOND;

  private static final long MIN_ARCHIVING_IDLE_NANOS = 90 * Times.SECOND;
  private static final long MAX_UNARCHIVED_BYTE_COUNT = 2L * BlobRef.MAX_BYTE_COUNT;

  /** A store that holds little copies nothing. */
  private static final int UNARCHIVED_PACK_COUNT = 16;

  /** A smaller store has few files anyway, and no room for the garbage of an archive. */
  private static final long MIN_ARCHIVING_CAPACITY = 8 * ARCHIVE_BYTE_COUNT;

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
   * Returns the bytes a second at which each of {@code packs} is deleted just in time. Garbage
   * beyond the free space goes at once, because writes would otherwise fail for lack of its room.
   */
  static long computeDeletionRate(List<PackUsage> packs, long freeByteCount) {
    long rate = Math.max(0, countGarbageBytes(packs) - freeByteCount);
    for (PackUsage pack : packs) {
      rate +=
          pack.deadByteCount()
              / Math.max(1, (DELETION_TIMEOUT_NANOS - pack.idleNanos()) / Times.SECOND);
    }
    return Math.max(rate, MIN_DELETION_BYTES_PER_SECOND);
  }

  /** Returns the packs to merge into an archive, oldest first. */
  static List<PackUsage> selectForArchiving(List<PackUsage> packs, long capacityByteCount) {
    if (capacityByteCount < MIN_ARCHIVING_CAPACITY) {
      return List.of();
    }
    return packs.stream()
        .filter(pack -> pack.isSealed() && !isArchive(pack))
        .filter(pack -> pack.idleNanos() >= MIN_ARCHIVING_IDLE_NANOS)
        .sorted(Comparator.comparingLong(PackUsage::idleNanos))
        .skip(UNARCHIVED_PACK_COUNT)
        .toList()
        .reversed();
  }

  static long countGarbageBytes(List<PackUsage> packs) {
    return packs.stream().mapToLong(PackUsage::deadByteCount).sum();
  }

  static boolean isArchive(PackUsage pack) {
    return pack.getByteCount() > MAX_UNARCHIVED_BYTE_COUNT;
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
