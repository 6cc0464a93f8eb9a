package io.fenceline.core;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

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
 * One process's view of the memory in which the processes that share a resource of their host each
 * publish a few numbers. Times are those of the host's monotonic clock.
 *
 * <p>Invariant: readers ignore an entry that is not renewed, so a paused or killed process holds
 * nothing. A torn, lost or corrupt entry may only change the order of work. Not thread-safe.
 */
public final class ProcessTable {
  public static final int ENTRY_COUNT = 64;

  /** The field with the time of an entry's last renewal. Those from 0 to 5 are the user's. */
  public static final int UPDATE_TIME = 6;

  private static final int OWNER = 7;
  private static final int ENTRY_BYTE_COUNT = 64;
  private static final int BYTE_COUNT = ENTRY_COUNT * ENTRY_BYTE_COUNT;
  private static final VarHandle FIELDS = ValueLayout.JAVA_LONG.varHandle();

  private final MemorySegment memory;
  private final long ownerId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private int ownIndex;

  public ProcessTable(MemorySegment memory) {
    this.memory = memory;
  }

  public static MemorySegment allocateMemory() {
    return Arena.ofAuto().allocate(BYTE_COUNT, ENTRY_BYTE_COUNT);
  }

  /** Returns the current user's table for a resource, or a private one if it cannot be mapped. */
  public static ProcessTable open(String resourceKind, String resourceId) {
    try {
      Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      String name = "fenceline-%s-%s-%s".formatted(resourceKind, userId, resourceId);
      return new ProcessTable(mapFile(Path.of("/dev/shm", name), userId));
    } catch (IOException | UnsupportedOperationException _) {
      return new ProcessTable(allocateMemory());
    }
  }

  /** Maps the file at {@code path}, in a directory in which only its owner can replace it. */
  public static MemorySegment mapFile(Path path, Object userId) throws IOException {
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

  /** Must precede changes of this process's entry. Returns false if the table is full. */
  public boolean renewEntry(long nowNanos) {
    boolean hasEntry = isOwnEntry(ownIndex) || claimEntry(nowNanos);
    if (hasEntry) {
      setField(UPDATE_TIME, nowNanos);
    }
    return hasEntry;
  }

  public void setField(int field, long value) {
    FIELDS.setOpaque(memory, computeOffset(ownIndex, field), value);
  }

  /** A newly claimed entry still has its former owner's value. */
  public void addToField(int field, long increment) {
    setField(field, getField(ownIndex, field) + increment);
  }

  public long getField(int entryIndex, int field) {
    return (long) FIELDS.getOpaque(memory, computeOffset(entryIndex, field));
  }

  public boolean isOwnEntry(int entryIndex) {
    return getField(entryIndex, OWNER) == ownerId;
  }

  /** A time far in the future is that of another clock, as in a container's time namespace. */
  public boolean isRecent(int entryIndex, int timeField, long timeoutNanos, long nowNanos) {
    return Math.abs(nowNanos - getField(entryIndex, timeField)) < timeoutNanos;
  }

  /** Takes an expired entry. Its former owner takes another at its next renewal. */
  private boolean claimEntry(long nowNanos) {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      long owner = getField(index, OWNER);
      if ((owner == 0 || !isRecent(index, UPDATE_TIME, Times.SECOND, nowNanos))
          && FIELDS.compareAndSet(memory, computeOffset(index, OWNER), owner, ownerId)) {
        ownIndex = index;
        return true;
      }
    }
    return false;
  }

  private static long computeOffset(int entryIndex, int field) {
    return (long) entryIndex * ENTRY_BYTE_COUNT + (long) field * Long.BYTES;
  }
}
