package io.fenceline.protocol.catalog;

/**
 * Asks for the interval, in milliseconds, of the times just before which a dataset's producers
 * should commit. It is {@link #ALIGNED_MILLIS} unless a stream has recently awaited an as-of time
 * between those times, and then 0. The answer is only advice.
 */
public record GetBatchInterval(String dataset) implements CatalogRequest<Integer> {
  public static final int ALIGNED_MILLIS = 100;
}
