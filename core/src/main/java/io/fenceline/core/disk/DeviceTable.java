package io.fenceline.core.disk;

import io.fenceline.core.ProcessTable;
import io.fenceline.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The bytes in flight and the first waiting request of each process that shares a device. An entry
 * expires within milliseconds. Not thread-safe.
 */
final class DeviceTable {
  /** A slower request belongs to a process that is paused, or whose disk has stalled. */
  static final long IN_FLIGHT_TIMEOUT_NANOS = 25 * Times.MILLISECOND;

  /** A waiting thread renews its entry far more often, unless it has no core. */
  static final long WAITER_TIMEOUT_NANOS = 3 * Times.MILLISECOND;

  static final long NO_WAITER = Long.MAX_VALUE;

  // An entry's fields.
  private static final int IN_FLIGHT_BYTE_COUNT = 0;
  private static final int PROGRESS_TIME = 1;
  private static final int WAITER_RANK = 2;

  /** What other processes have in flight, and their waiting requests of a lower rank. */
  record Load(long inFlightByteCount, int earlierWaiterCount) {}

  private final ProcessTable table;

  DeviceTable(ProcessTable table) {
    this.table = table;
  }

  /** Returns the current user's table for the device of {@code directory}, or a private one. */
  static DeviceTable forDirectory(Path directory) {
    try {
      return new DeviceTable(
          ProcessTable.open("disk", Files.getAttribute(directory, "unix:dev").toString()));
    } catch (IOException | UnsupportedOperationException _) {
      return new DeviceTable(new ProcessTable(ProcessTable.allocateMemory()));
    }
  }

  /**
   * Replaces this process's entry.
   *
   * @param progressNanos when one of its requests last started or ended
   * @param waiterRank that of its first waiting request, or {@link #NO_WAITER}
   */
  void publishLoad(long inFlightByteCount, long progressNanos, long waiterRank, long nowNanos) {
    if (table.renewEntry(nowNanos)) {
      table.setField(IN_FLIGHT_BYTE_COUNT, inFlightByteCount);
      table.setField(PROGRESS_TIME, progressNanos);
      table.setField(WAITER_RANK, waiterRank);
    }
  }

  Load readLoad(long rank, long nowNanos) {
    long inFlightByteCount = 0;
    int earlierWaiterCount = 0;
    for (int index = 0; index < ProcessTable.ENTRY_COUNT; index++) {
      long byteCount = table.getField(index, IN_FLIGHT_BYTE_COUNT);
      if (table.isOwnEntry(index)
          || (byteCount != 0
              && !table.isRecent(index, PROGRESS_TIME, IN_FLIGHT_TIMEOUT_NANOS, nowNanos))) {
        continue;
      }
      inFlightByteCount += byteCount;
      if (table.getField(index, WAITER_RANK) < rank
          && table.isRecent(index, ProcessTable.UPDATE_TIME, WAITER_TIMEOUT_NANOS, nowNanos)) {
        earlierWaiterCount++;
      }
    }
    return new Load(inFlightByteCount, earlierWaiterCount);
  }
}
