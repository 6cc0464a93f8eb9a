package io.fenceline.flow.plan;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.flow.kernel.FailureKernels;
import org.jspecify.annotations.Nullable;

/**
 * Fails each window at whose last bar {@code node} is not null for some key.
 *
 * <p>The node is key-bound or global, and computed like an output. So whether a window fails is a
 * function of its view, whatever the mode, the masks, the columns and the cuts of tasks.
 *
 * @param message the cause and the remedy, unless the node's flag has its own message
 */
public record FailureCheck(int node, ErrorCode errorCode, String message) {
  FailureCheck withNode(int nodeId) {
    return new FailureCheck(nodeId, errorCode, message);
  }

  /** {@code key} is null if the node is global. */
  public FencelineException createError(double flag, long windowEnd, @Nullable String key) {
    return new FencelineException(
        errorCode,
        "The window that ends at %s fails%s. %s"
            .formatted(
                Times.format(windowEnd),
                key == null ? "" : " for key '%s'".formatted(key),
                errorCode == ErrorCode.OPERATOR_FAILED
                    ? FailureKernels.findMessage(flag).orElse(message)
                    : message));
  }
}
