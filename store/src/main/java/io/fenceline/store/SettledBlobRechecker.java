package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.store.disk.SettledPacks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has the collectors ask about each settled blob in turn. Confined to one thread. */
final class SettledBlobRechecker {
  /** A cycle over 20 million blobs takes under two hours. */
  private static final long NANOS_PER_BLOB = Times.SECOND / 3_000;

  private static final long MIN_CYCLE_NANOS = 10 * Times.MINUTE;

  private final SettledPacks packs;
  private final Inventory inventory;
  private final TimeSource timeSource;
  private SettledPacks.@Nullable Cursor cursor;
  private long nextCycleNanos;
  private long nextPackNanos;

  SettledBlobRechecker(SettledPacks packs, Inventory inventory, TimeSource timeSource) {
    this.packs = packs;
    this.inventory = inventory;
    this.timeSource = timeSource;
    nextCycleNanos = timeSource.getMonotonicNanos();
    nextPackNanos = nextCycleNanos;
  }

  /**
   * Schedules at least a second's share of the cycle, once the previous one has been asked about.
   */
  void scheduleRechecks() {
    long nowNanos = timeSource.getMonotonicNanos();
    if (nowNanos - nextPackNanos < 0 || inventory.countScheduledRechecks() > 0) {
      return;
    }
    if (cursor == null && nowNanos - nextCycleNanos >= 0) {
      nextCycleNanos = nowNanos + MIN_CYCLE_NANOS;
      cursor = packs.openCursor();
    }
    nextPackNanos = nowNanos;
    while (cursor != null && nextPackNanos - nowNanos < Times.SECOND) {
      List<BlobId> blobIds = cursor.readBlobIds();
      inventory.scheduleRechecks(blobIds);
      nextPackNanos += blobIds.size() * NANOS_PER_BLOB;
      cursor = blobIds.isEmpty() ? null : cursor;
    }
  }
}
