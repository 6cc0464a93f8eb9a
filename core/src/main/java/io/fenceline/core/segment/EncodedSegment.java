package io.fenceline.core.segment;

/**
 * A segment's bytes, with the statistics to commit beside their hash.
 *
 * @param hasRecordIds whether a row has a record id other than 0
 * @param maxRecordId the greatest record id in the range of {@code AssignedIds}, or 0
 */
public record EncodedSegment(
    byte[] bytes,
    SegmentStatistics statistics,
    KeySketch keySketch,
    boolean hasRecordIds,
    long maxRecordId) {
  public EncodedSegment withStatistics(SegmentStatistics stamped) {
    return new EncodedSegment(bytes, stamped, keySketch, hasRecordIds, maxRecordId);
  }
}
