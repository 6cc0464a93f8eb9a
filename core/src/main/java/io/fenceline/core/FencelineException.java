package io.fenceline.core;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable code and a message for the user. Both cross process boundaries. */
public class FencelineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;

  public FencelineException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  public FencelineException(ErrorCode errorCode, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.errorCode = errorCode;
  }

  /**
   * Unwraps a future's failure. A failure without a code becomes {@link ErrorCode#INTERNAL}. In a
   * node, a failed thread start is {@linkplain FatalErrors fatal} instead.
   */
  public static FencelineException from(Throwable failure) {
    if (failure instanceof FencelineException coded) {
      return coded;
    }
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    FatalErrors.checkThreadStart(failure);
    return new FencelineException(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
