package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A versioned container of byte sections that are read in place: a 4-byte magic, the version, the
 * section count, each section's length, and then the sections, each aligned to 8 bytes.
 */
public record SectionFormat(String magic, int version) {
  private static final int HEADER_BYTES = 12;

  static {
    if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
      throw new IllegalStateException("Reading sections in place requires a little-endian CPU");
    }
  }

  /** Encodes {@code sections}, and after them sections of zeros for the caller to fill. */
  public byte[] joinSections(List<MemorySegment> sections, long... reservedByteCounts) {
    long[] lengths =
        LongStream.concat(
                sections.stream().mapToLong(MemorySegment::byteSize),
                LongStream.of(reservedByteCounts))
            .toArray();
    long[] offsets = computeOffsets(lengths);
    byte[] bytes = new byte[Math.toIntExact(offsets[lengths.length])];
    ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    header.put(magic.getBytes(US_ASCII)).putInt(version).putInt(lengths.length);
    for (long length : lengths) {
      header.putInt((int) length);
    }
    for (int index = 0; index < sections.size(); index++) {
      MemorySegment.ofArray(bytes).asSlice(offsets[index]).copyFrom(sections.get(index));
    }
    return bytes;
  }

  /** Inverts {@link #joinSections} without copying. */
  public List<MemorySegment> splitSections(MemorySegment memory) {
    checkHeader(memory);
    long sectionCount = Integer.toUnsignedLong(memory.get(JAVA_INT_UNALIGNED, 8));
    long offset = align(HEADER_BYTES + 4 * sectionCount);
    checkLength(memory, offset);
    List<MemorySegment> sections = new ArrayList<>();
    for (long index = 0; index < sectionCount; index++) {
      long length =
          Integer.toUnsignedLong(memory.get(JAVA_INT_UNALIGNED, HEADER_BYTES + 4 * index));
      checkLength(memory, offset + length);
      sections.add(memory.asSlice(offset, length));
      offset += align(length);
    }
    return sections;
  }

  /** Returns each section's offset, and then the container's size. */
  static long[] computeOffsets(long[] lengths) {
    long[] offsets = new long[lengths.length + 1];
    offsets[0] = align(HEADER_BYTES + 4L * lengths.length);
    for (int index = 0; index < lengths.length; index++) {
      offsets[index + 1] = offsets[index] + align(lengths[index]);
    }
    return offsets;
  }

  public boolean hasMagic(MemorySegment memory) {
    return memory.byteSize() >= HEADER_BYTES
        && memory.asSlice(0, 4).mismatch(MemorySegment.ofArray(magic.getBytes(US_ASCII))) < 0;
  }

  private void checkHeader(MemorySegment memory) {
    checkLength(memory, HEADER_BYTES);
    if (!hasMagic(memory)) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA, "The data does not start with the magic '%s'".formatted(magic));
    }
    int storedVersion = memory.get(JAVA_INT_UNALIGNED, 4);
    if (storedVersion != version) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Unsupported %s format version %d; this build reads version %d"
              .formatted(magic, storedVersion, version));
    }
  }

  private void checkLength(MemorySegment memory, long minByteCount) {
    if (memory.byteSize() < minByteCount) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "Truncated %s data: byteCount=%d, expected at least %d"
              .formatted(magic, memory.byteSize(), minByteCount));
    }
  }

  static long align(long offset) {
    return (offset + 7) & ~7L;
  }
}
