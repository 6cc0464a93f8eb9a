package io.fenceline.core.segment;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Unchanging bytes in a mapped file that no other process opens, and their checksum.
 *
 * <p>The kernel can evict a page at any time, and a faulty disk can then return other bytes. So a
 * reader calls {@link #verifyContent} after reading and before using what it read. Thread-safe.
 */
public final class MappedCopy {
  private final MemorySegment memory;
  private final long checksum;
  private final LongSupplier majorFaultCounter;
  private volatile long verifiedFaultCount;
  private volatile boolean isDamaged;

  /** {@code memory} is a new mapping, not read yet, of a file that holds {@code content}. */
  public MappedCopy(MemorySegment memory, byte[] content) {
    this(memory, content, PageFaults::countMajorFaults);
  }

  /** {@code majorFaultCounter} changes whenever the process has read a mapped page from a disk. */
  public MappedCopy(MemorySegment memory, byte[] content, LongSupplier majorFaultCounter) {
    this.memory = memory;
    this.majorFaultCounter = majorFaultCounter;
    checksum = computeChecksum(ByteBuffer.wrap(content));
    verifiedFaultCount = majorFaultCounter.getAsLong();
  }

  public MemorySegment getMemory() {
    return memory;
  }

  /**
   * Throws a retryable error if the copy is damaged. Computes the checksum only if a page can have
   * come from the disk since the last call.
   */
  public void verifyContent() {
    long faultCount = majorFaultCounter.getAsLong();
    if (faultCount != verifiedFaultCount || isDamaged) {
      verifyChecksum();
      verifiedFaultCount = faultCount;
    }
  }

  /** As {@link #verifyContent}, but always computes the checksum. */
  public void verifyChecksum() {
    if (isDamaged || computeChecksum(memory.asByteBuffer()) != checksum) {
      isDamaged = true;
      throw new FencelineException(
          ErrorCode.BLOB_UNAVAILABLE,
          "The node's disk has damaged a temporary copy of %d bytes".formatted(memory.byteSize()));
    }
  }

  private static long computeChecksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
