package io.fenceline.protocol.cluster;

/** The greatest times of the {@link RequestToken}s with which some targets were changed. */
public record RequestStamp(long startTime, long arrivalTime) {
  public static final RequestStamp NONE = new RequestStamp(Long.MIN_VALUE, Long.MIN_VALUE);

  public RequestStamp merge(RequestStamp other) {
    return new RequestStamp(
        Math.max(startTime, other.startTime), Math.max(arrivalTime, other.arrivalTime));
  }
}
