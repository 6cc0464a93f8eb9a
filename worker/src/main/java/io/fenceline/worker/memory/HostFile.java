package io.fenceline.worker.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.ScratchMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A worker's mapping of a file of the {@link HostCache}, as docs/formats/host-cache.md specifies
 * it. The garbage collector unmaps it, so it stays valid after the file's deletion. Thread-safe.
 */
public final class HostFile {
  static final String PARTIAL_PREFIX = "partial-";

  /** A file's modification time is its weight in seconds, so any later write changes that time. */
  static final int MAX_WEIGHT = 8;

  private static final int TRAILER_BYTE_COUNT = Long.BYTES;
  private static final int CHECKSUM_CHUNK_BYTE_COUNT = 32 << 10;

  /** A paused or killed worker protects its pinned files from eviction for at most this long. */
  static final long LEASE_MILLIS = 6_000;

  private final HostDirectory directory;
  private final CacheKey key;
  private final String name;
  private final Object inode;
  private final MemorySegment memory;
  private final long checksum;
  private final AtomicInteger pinCount = new AtomicInteger();
  private volatile @Nullable Object decodedContent;
  private volatile boolean isUsed;
  private volatile boolean isDamaged;

  /** Whether it was intact after it had lost its name, without which nothing can change it. */
  private volatile boolean isFinal;

  /** The access time that this worker last gave the file. Guarded by the cache's refresh lock. */
  private long accessMillis;

  private HostFile(HostDirectory directory, CacheKey key, Object inode, MemorySegment mapping) {
    this.directory = directory;
    this.key = key;
    this.inode = inode;
    name = key.getHostFileName();
    memory = mapping.asSlice(0, mapping.byteSize() - TRAILER_BYTE_COUNT);
    checksum = mapping.get(JAVA_LONG_UNALIGNED, memory.byteSize()) ^ key.id().toLong();
  }

  /** Writes a file under a temporary name, renames it, and returns its mapping. */
  static HostFile writeFile(
      HostDirectory directory, CacheKey key, MemorySegment content, int weight, long nowMillis)
      throws IOException {
    String partialName = PARTIAL_PREFIX + UUID.randomUUID();
    long[] trailer = {MappedCopy.computeChecksum(content) ^ key.id().toLong()};
    try (FileChannel channel = directory.openFile(partialName, CREATE_NEW, READ, WRITE)) {
      ScratchMemory.fillFile(channel, content, content.byteSize());
      ScratchMemory.fillFile(
          channel,
          MemorySegment.ofArray(MemorySegment.ofArray(trailer).toArray(JAVA_BYTE)),
          TRAILER_BYTE_COUNT);
      directory.setTimes(
          partialName, FileTime.fromMillis(1_000L * weight), FileTime.fromMillis(nowMillis));
      HostFile file = mapChannel(directory, key, channel, directory.findAttributes(partialName));
      // Setting the times would hide a change during the write.
      if (!file.matchesChecksum()) {
        throw new IOException("It was changed while it was written");
      }
      directory.renameFile(partialName, key.getHostFileName());
      return file;
    } catch (IOException | RuntimeException e) {
      directory.deleteFile(partialName);
      throw e;
    }
  }

  /** Maps and verifies a file that had {@code attributes} just before. */
  static HostFile openFile(HostDirectory directory, CacheKey key, BasicFileAttributes attributes)
      throws IOException {
    try (FileChannel channel = directory.openFile(key.getHostFileName(), READ)) {
      HostFile file = mapChannel(directory, key, channel, attributes);
      if (!file.matchesChecksum()) {
        throw new IOException("It differs from its checksum");
      }
      return file;
    } catch (InternalError e) {
      throw new IOException("It was truncated", e);
    }
  }

  private static HostFile mapChannel(
      HostDirectory directory,
      CacheKey key,
      FileChannel channel,
      @Nullable BasicFileAttributes attributes)
      throws IOException {
    long byteCount = channel.size();
    if (attributes == null || readWeight(attributes) == 0 || byteCount < TRAILER_BYTE_COUNT) {
      throw new IOException("It was modified");
    }
    return new HostFile(
        directory,
        key,
        attributes.fileKey(),
        channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, Arena.ofAuto()));
  }

  /** Returns 0 for a file that was modified, or is not complete. */
  static int readWeight(BasicFileAttributes attributes) {
    long seconds = attributes.lastModifiedTime().toMillis() / 1_000;
    return seconds >= 1 && seconds <= MAX_WEIGHT ? (int) seconds : 0;
  }

  public MemorySegment getMemory() {
    return memory;
  }

  /** Returns the CRC-32C of the content. */
  public long getChecksum() {
    return checksum;
  }

  /** Returns the result of {@code decoder} for the content, which it keeps for later calls. */
  public <T> T decodeContent(Class<T> type, Function<MemorySegment, T> decoder) {
    Object content = decodedContent;
    if (content == null) {
      content = decoder.apply(memory);
      decodedContent = content;
    }
    return type.cast(content);
  }

  /**
   * Tells whether all reads so far have returned the content that was written. It computes the
   * checksum only once the file has been deleted or replaced.
   */
  public boolean isIntact() {
    if (!isFinal && !isDamaged) {
      BasicFileAttributes attributes = directory.findAttributes(name);
      if (attributes != null && attributes.fileKey().equals(inode)) {
        if (readWeight(attributes) == 0) {
          isDamaged = true;
        }
      } else if (matchesChecksum()) {
        isFinal = true;
      } else {
        isDamaged = true;
      }
    }
    return !isDamaged;
  }

  String getName() {
    return name;
  }

  CacheKey getKey() {
    return key;
  }

  /** Tells whether the file's name has been given to another file, or to none. */
  boolean isReplaced(@Nullable BasicFileAttributes attributes) {
    return attributes == null || !attributes.fileKey().equals(inode);
  }

  void markUsed() {
    isUsed = true;
  }

  /** Returns the new number of pins. */
  int addPins(int count) {
    isUsed = true;
    return pinCount.addAndGet(count);
  }

  /** Tells the host's workers the time of the last use, or the end of a pinned file's lease. */
  void publishUse(long nowMillis) {
    boolean isPinned = pinCount.get() > 0;
    boolean isDue =
        isPinned
            ? accessMillis - nowMillis < LEASE_MILLIS / 2
            : isUsed && (accessMillis > nowMillis || nowMillis - accessMillis > LEASE_MILLIS / 2);
    if (isDue) {
      isUsed = false;
      accessMillis = nowMillis + (isPinned ? LEASE_MILLIS : 0);
      try {
        directory.setTimes(name, null, FileTime.fromMillis(accessMillis));
      } catch (IOException _) {
        // It has been evicted.
      }
    }
  }

  /**
   * Returns the CRC-32C of mapped bytes. It copies them first, because the CRC instruction would
   * end the process past the end of a truncated file, where a copy throws {@link InternalError}.
   */
  public static long computeChecksum(MemorySegment bytes) {
    var crc = new CRC32C();
    byte[] chunk = new byte[(int) Math.min(CHECKSUM_CHUNK_BYTE_COUNT, bytes.byteSize())];
    for (long offset = 0; offset < bytes.byteSize(); offset += chunk.length) {
      int length = (int) Math.min(chunk.length, bytes.byteSize() - offset);
      MemorySegment.copy(bytes, JAVA_BYTE, offset, chunk, 0, length);
      crc.update(chunk, 0, length);
    }
    return crc.getValue();
  }

  private boolean matchesChecksum() {
    try {
      boolean isEqual = computeChecksum(memory) == checksum;
      // The JVM reports a fault of a copy only when the thread next leaves Java code.
      var _ = directory.findAttributes(name);
      return isEqual;
    } catch (InternalError _) {
      return false;
    }
  }
}
