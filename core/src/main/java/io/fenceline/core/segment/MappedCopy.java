package io.fenceline.core.segment;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Unchanging bytes in a mapped file, and their checksum.
 *
 * <p>The kernel can evict a page at any time, and a faulty disk can then return other bytes. So a
 * reader calls {@link #verifyContent} after reading and before using what it read. Thread-safe.
 */
public final class MappedCopy {
  private final MemorySegment memory;
  private final long checksum;
  private final LongSupplier changeCounter;
  private volatile long verifiedChangeCount;
  private volatile boolean isDamaged;

  /** {@code memory} is a new mapping, not read yet, of a file that holds {@code content}. */
  public MappedCopy(MemorySegment memory, byte[] content) {
    this(memory, computeChecksum(MemorySegment.ofArray(content)), PageFaults::countMajorFaults);
  }

  /** {@code changeCounter} changes whenever a page can have been read from a disk or written. */
  public MappedCopy(MemorySegment memory, long checksum, LongSupplier changeCounter) {
    this.memory = memory;
    this.checksum = checksum;
    this.changeCounter = changeCounter;
    verifiedChangeCount = changeCounter.getAsLong();
  }

  public MemorySegment getMemory() {
    return memory;
  }

  /**
   * Throws a retryable error if the copy is damaged. Computes the checksum only if a page can have
   * come from the disk since the last call.
   */
  public void verifyContent() {
    long changeCount = changeCounter.getAsLong();
    if (changeCount != verifiedChangeCount || isDamaged) {
      verifyChecksum();
      verifiedChangeCount = changeCount;
    }
  }

  /** As {@link #verifyContent}, but always computes the checksum. */
  public void verifyChecksum() {
    if (!isIntact()) {
      throw new FencelineException(
          ErrorCode.BLOB_UNAVAILABLE,
          "The node's disk has damaged a temporary copy of %d bytes".formatted(memory.byteSize()));
    }
  }

  /** Computes the checksum, and returns whether it has always matched. */
  public boolean isIntact() {
    if (!isDamaged && computeChecksum(memory) != checksum) {
      isDamaged = true;
    }
    return !isDamaged;
  }

  public static long computeChecksum(MemorySegment bytes) {
    var crc = new CRC32C();
    crc.update(bytes.asByteBuffer());
    return crc.getValue();
  }
}
