package io.fenceline.core;

import java.time.Duration;

/** An {@link ErrorCode#OVERLOADED} refusal that says when the request is worth repeating. */
public final class RetryAfterException extends FencelineException {
  /** The HTTP header that has the delay, in whole seconds. */
  public static final String HEADER_NAME = "Retry-After";

  private static final long serialVersionUID = 1;

  private final Duration delay;

  public RetryAfterException(String message, Duration delay) {
    super(ErrorCode.OVERLOADED, message);
    this.delay = delay;
  }

  public Duration getDelay() {
    return delay;
  }
}
