package io.fenceline.client.http;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;

/**
 * The body of every response with a status of 400 or above.
 *
 * @param code the name of an {@link ErrorCode}; text, so that a client can report one it lacks
 * @param retryable whether the same request can succeed later
 */
public record ErrorResponse(String code, String message, boolean retryable) {
  public static ErrorResponse of(ErrorCode errorCode, String message) {
    return new ErrorResponse(errorCode.name(), message, errorCode.isRetryable());
  }

  public FencelineException toException() {
    for (ErrorCode errorCode : ErrorCode.values()) {
      if (errorCode.name().equals(code)) {
        return new FencelineException(errorCode, message);
      }
    }
    return new FencelineException(
        retryable ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL, code + ": " + message);
  }
}
