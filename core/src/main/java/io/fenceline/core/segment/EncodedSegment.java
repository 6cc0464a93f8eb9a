package io.fenceline.core.segment;

/** A segment's bytes, with the statistics to commit beside their hash. */
public record EncodedSegment(byte[] bytes, SegmentStatistics statistics, KeySketch keySketch) {
  public EncodedSegment withStatistics(SegmentStatistics stamped) {
    return new EncodedSegment(bytes, stamped, keySketch);
  }
}
