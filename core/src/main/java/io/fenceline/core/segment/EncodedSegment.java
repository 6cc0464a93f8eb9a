package io.fenceline.core.segment;

/** A segment's bytes, with the statistics to commit beside their hash. */
public record EncodedSegment(byte[] bytes, SegmentStatistics statistics) {}
