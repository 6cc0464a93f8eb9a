package io.fenceline.core.segment;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Fetches and opens segments. A segment stays readable for as long as it is reachable. */
@FunctionalInterface
public interface SegmentLoader {
  Segment load(SegmentRef segment);

  /**
   * Returns the result of {@code reader}, after verifying its reads of the segments that it loaded.
   */
  default <T> T readVerified(Function<SegmentLoader, T> reader) {
    Queue<Segment> segments = new ConcurrentLinkedQueue<>();
    try {
      return reader.apply(reference -> {
        Segment segment = load(reference);
        segments.add(segment);
        return segment;
      });
    } finally {
      segments.forEach(Segment::verifyReads);
    }
  }
}
