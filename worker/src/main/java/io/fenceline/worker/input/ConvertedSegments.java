package io.fenceline.worker.input;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.fenceline.core.Codec;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentStatistics;
import java.lang.foreign.MemorySegment;

/**
 * The cached form of a segment that {@link Segment#open} has converted: its bytes, its statistics
 * as CBOR, and the length of the bytes as an int64.
 */
final class ConvertedSegments {
  private ConvertedSegments() {}

  static byte[] encode(Segment segment) {
    long byteCount = segment.getMemory().byteSize();
    byte[] statistics = Codec.encode(segment.getStatistics());
    byte[] content = new byte[Math.toIntExact(byteCount + statistics.length + Long.BYTES)];
    MemorySegment target = MemorySegment.ofArray(content).copyFrom(segment.getMemory());
    System.arraycopy(statistics, 0, content, (int) byteCount, statistics.length);
    target.set(JAVA_LONG_UNALIGNED, content.length - Long.BYTES, byteCount);
    return content;
  }

  static Segment open(MemorySegment content, Runnable verifier) {
    long endOffset = content.byteSize() - Long.BYTES;
    try {
      long byteCount = content.get(JAVA_LONG_UNALIGNED, endOffset);
      byte[] statistics = content.asSlice(byteCount, endOffset - byteCount).toArray(JAVA_BYTE);
      return Segment.open(
          content.asSlice(0, byteCount),
          Codec.decode(statistics, SegmentStatistics.class),
          verifier);
    } catch (RuntimeException e) {
      verifier.run();
      throw e;
    }
  }
}
