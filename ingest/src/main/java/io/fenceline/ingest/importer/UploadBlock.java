package io.fenceline.ingest.importer;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.sort.ScratchSpace;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One block of an uploaded file, in scratch space. Thread-safe.
 *
 * <p>Invariant: a reader gets only bytes whose copy has matched its page's checksum. A later check
 * of the block itself would miss a page that a disk misread once.
 */
final class UploadBlock {
  private static final int PAGE_BYTE_COUNT = 8 << 10;

  private final MemorySegment memory;
  private final int[] checksums;

  UploadBlock(ScratchSpace space, byte[] bytes) {
    memory = space.storeBlock(bytes);
    checksums = new int[Math.ceilDiv(bytes.length, PAGE_BYTE_COUNT)];
    for (int index = 0; index < checksums.length; index++) {
      int start = index * PAGE_BYTE_COUNT;
      checksums[index] =
          computeChecksum(
              ByteBuffer.wrap(bytes, start, Math.min(PAGE_BYTE_COUNT, bytes.length - start)));
    }
  }

  /** Appends {@code length} bytes from {@code offset} to {@code target}. */
  void copyBytes(int offset, int length, ByteBuffer target) {
    int end = offset + length;
    for (int start = offset - offset % PAGE_BYTE_COUNT; start < end; start += PAGE_BYTE_COUNT) {
      int pageLength = (int) Math.min(PAGE_BYTE_COUNT, memory.byteSize() - start);
      int from = Math.max(offset, start) - start;
      int count = Math.min(end - start, pageLength) - from;
      boolean isWhole = count == pageLength;
      ByteBuffer page =
          isWhole ? target.slice(target.position(), count) : ByteBuffer.allocate(pageLength);
      MemorySegment.copy(memory, start, MemorySegment.ofBuffer(page), 0, pageLength);
      if (computeChecksum(page) != checksums[start / PAGE_BYTE_COUNT]) {
        throw new FencelineException(
            ErrorCode.BLOB_UNAVAILABLE, "The gateway's disk has damaged a temporary block");
      }
      if (isWhole) {
        target.position(target.position() + count);
      } else {
        target.put(page.array(), from, count);
      }
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
