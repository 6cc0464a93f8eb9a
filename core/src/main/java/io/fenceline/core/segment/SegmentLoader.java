package io.fenceline.core.segment;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches and opens segments. A segment stays readable for as long as it is reachable. */
@FunctionalInterface
public interface SegmentLoader {
  Segment load(SegmentRef segment);

  /** Fetches only a segment's keys. Returns null if that costs no less than {@link #load}. */
  default @Nullable StringTable loadKeys(SegmentRef segment) {
    return null;
  }

  /** Returns a loader that loads segments with {@code loader}, and keys with this one. */
  default SegmentLoader withLoad(SegmentLoader loader) {
    SegmentLoader keyLoader = this;
    return new SegmentLoader() {
      @Override
      public Segment load(SegmentRef segment) {
        return loader.load(segment);
      }

      @Override
      public @Nullable StringTable loadKeys(SegmentRef segment) {
        return keyLoader.loadKeys(segment);
      }
    };
  }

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
