package io.fenceline.core.segment;

/** Fetches and opens segments. A segment stays readable for as long as it is reachable. */
@FunctionalInterface
public interface SegmentLoader {
  Segment load(SegmentRef segment);
}
