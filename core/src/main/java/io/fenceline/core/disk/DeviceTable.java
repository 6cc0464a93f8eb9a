package io.fenceline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.fenceline.core.Times;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One process's view of the memory in which the processes that share a device publish their bytes
 * in flight and their first waiting request.
 *
 * <p>Invariant: an entry expires within milliseconds, so a paused or killed process holds nothing.
 * A torn, lost or corrupt entry only changes the order of requests. Not thread-safe.
 */
final class DeviceTable {
  /** A slower request belongs to a process that is paused, or whose disk has stalled. */
  static final long IN_FLIGHT_TIMEOUT_NANOS = 25 * Times.MILLISECOND;

  /** A waiting thread renews its entry far more often, unless it has no core. */
  static final long WAITER_TIMEOUT_NANOS = 3 * Times.MILLISECOND;

  static final long NO_WAITER = Long.MAX_VALUE;

  private static final int ENTRY_COUNT = 64;
  private static final int ENTRY_BYTE_COUNT = 64;
  private static final int BYTE_COUNT = ENTRY_COUNT * ENTRY_BYTE_COUNT;
  private static final VarHandle FIELDS = ValueLayout.JAVA_LONG.varHandle();

  // The offsets of an entry's fields. Times are those of the host's monotonic clock.
  private static final int OWNER = 0;
  private static final int IN_FLIGHT_BYTE_COUNT = 8;
  private static final int PROGRESS_TIME = 16;
  private static final int WAITER_RANK = 24;
  private static final int UPDATE_TIME = 32;

  /** What other processes have in flight, and their waiting requests of a lower rank. */
  record Load(long inFlightByteCount, int earlierWaiterCount) {}

  private final MemorySegment memory;
  private final long ownerId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private int entryIndex;

  DeviceTable(MemorySegment memory) {
    this.memory = memory;
  }

  static MemorySegment allocateMemory() {
    return Arena.ofAuto().allocate(BYTE_COUNT, ENTRY_BYTE_COUNT);
  }

  /** Returns the current user's table for the device of {@code directory}, or a private one. */
  static DeviceTable forDirectory(Path directory) {
    try {
      Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      String name =
          "fenceline-disk-%s-%s".formatted(userId, Files.getAttribute(directory, "unix:dev"));
      return new DeviceTable(mapFile(Path.of("/dev/shm", name), userId));
    } catch (IOException | UnsupportedOperationException _) {
      return new DeviceTable(allocateMemory());
    }
  }

  /** Maps the file at {@code path}, in a directory in which only its owner can replace it. */
  static MemorySegment mapFile(Path path, Object userId) throws IOException {
    try {
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException _) {
      // Another process has created it.
    }
    if (!Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(userId)) {
      throw new IOException("%s belongs to another user".formatted(path));
    }
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      // On a full file system this write fails, whereas a page fault would raise SIGBUS.
      if (channel.size() < BYTE_COUNT
          && channel.write(ByteBuffer.allocate(BYTE_COUNT), 0) < BYTE_COUNT) {
        throw new IOException("Cannot extend %s to %d bytes".formatted(path, BYTE_COUNT));
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTE_COUNT, Arena.ofAuto());
    }
  }

  /**
   * Replaces this process's entry.
   *
   * @param progressNanos when one of its requests last started or ended
   * @param waiterRank that of its first waiting request, or {@link #NO_WAITER}
   */
  void publishLoad(long inFlightByteCount, long progressNanos, long waiterRank, long nowNanos) {
    if (getField(entryIndex, OWNER) == ownerId || claimEntry(nowNanos)) {
      setField(IN_FLIGHT_BYTE_COUNT, inFlightByteCount);
      setField(PROGRESS_TIME, progressNanos);
      setField(WAITER_RANK, waiterRank);
      setField(UPDATE_TIME, nowNanos);
    }
  }

  Load readLoad(long rank, long nowNanos) {
    long inFlightByteCount = 0;
    int earlierWaiterCount = 0;
    for (int index = 0; index < ENTRY_COUNT; index++) {
      long byteCount = getField(index, IN_FLIGHT_BYTE_COUNT);
      if (getField(index, OWNER) == ownerId
          || (byteCount != 0
              && !isRecent(index, PROGRESS_TIME, IN_FLIGHT_TIMEOUT_NANOS, nowNanos))) {
        continue;
      }
      inFlightByteCount += byteCount;
      if (getField(index, WAITER_RANK) < rank
          && isRecent(index, UPDATE_TIME, WAITER_TIMEOUT_NANOS, nowNanos)) {
        earlierWaiterCount++;
      }
    }
    return new Load(inFlightByteCount, earlierWaiterCount);
  }

  /** Takes an expired entry. Its former owner takes another at its next update. */
  private boolean claimEntry(long nowNanos) {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      long owner = getField(index, OWNER);
      if ((owner == 0 || !isRecent(index, UPDATE_TIME, Times.SECOND, nowNanos))
          && FIELDS.compareAndSet(
              memory, (long) index * ENTRY_BYTE_COUNT + OWNER, owner, ownerId)) {
        entryIndex = index;
        return true;
      }
    }
    return false;
  }

  /** A time far in the future is that of another clock, as in a container's time namespace. */
  private boolean isRecent(int index, int field, long timeoutNanos, long nowNanos) {
    return Math.abs(nowNanos - getField(index, field)) < timeoutNanos;
  }

  private long getField(int index, int field) {
    return (long) FIELDS.getOpaque(memory, (long) index * ENTRY_BYTE_COUNT + field);
  }

  private void setField(int field, long value) {
    FIELDS.setOpaque(memory, (long) entryIndex * ENTRY_BYTE_COUNT + field, value);
  }
}
