package io.fenceline.protocol.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;

/**
 * Orders a user's request against those that began after its client abandoned it. All times are the
 * catalog's log times.
 *
 * @param startTime exceeds the check times of all tokens that were read before the request began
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

  /** Fails with {@code CANCELLED} if {@code stamp} is that of a later, not concurrent request. */
  public void checkNotOvertaken(RequestStamp stamp) {
    // A request that a partition kept from the catalog has a late start, but an early arrival.
    if (stamp.startTime() > startTime + CONCURRENCY_INTERVAL_NANOS
        || stamp.arrivalTime() > arrivalTime + CONCURRENCY_INTERVAL_NANOS) {
      throw new FencelineException(
          ErrorCode.CANCELLED,
          "The request was delayed, and a later request has changed its target. Check the target's state, and repeat the request if it still applies");
    }
  }
}
