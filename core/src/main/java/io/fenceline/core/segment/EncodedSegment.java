package io.fenceline.core.segment;

/**
 * A segment's bytes, with the statistics to commit beside their hash.
 *
 * @param hasRecordIds whether a row has a record id other than 0
 * @param maxRecordId the greatest below {@link #RECORD_ID_LIMIT}, and at least 0
 */
public record EncodedSegment(
    byte[] bytes,
    SegmentStatistics statistics,
    KeySketch keySketch,
    boolean hasRecordIds,
    long maxRecordId) {
  /** The cluster assigns ids above those of users, except those so large that it could overflow. */
  static final long RECORD_ID_LIMIT = 1L << 62;

  public EncodedSegment withStatistics(SegmentStatistics stamped) {
    return new EncodedSegment(bytes, stamped, keySketch, hasRecordIds, maxRecordId);
  }
}
