package io.fenceline.protocol.cluster;

import io.fenceline.core.Times;

/**
 * Orders a user's request against those that began after its client abandoned it. All times are the
 * catalog's log times.
 *
 * @param startTime not before the request's audit entry, so it exceeds the times of all tokens that
 *     were read before the request began
 * @param checkTime a time after which the client's connection was still open
 * @param arrivalTime {@code startTime} less the time for which the request had waited at its
 *     gateway
 */
public record RequestToken(long startTime, long checkTime, long arrivalTime) {
  /**
   * Requests that start within this interval are concurrent: it is below every timeout of the
   * clients. After it, an open connection is no proof that the client still waits.
   */
  public static final long CONCURRENCY_INTERVAL_NANOS = 2 * Times.SECOND;
}
