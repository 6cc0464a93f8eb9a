package io.fenceline.protocol.catalog;

import io.fenceline.core.Times;

/**
 * Asks for the interval, in milliseconds, of the times just before which a dataset's producers
 * should commit. It is {@link #ALIGNED_MILLIS} if streams have recently awaited only such as-of
 * times, and otherwise 0. The answer is only advice.
 */
public record GetBatchInterval(String dataset) implements CatalogRequest<Integer> {
  public static final int ALIGNED_MILLIS = 100;

  public static boolean isAligned(long nanos) {
    return nanos % (ALIGNED_MILLIS * Times.MILLISECOND) == 0;
  }
}
