package io.fenceline.node.config;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;

/** Range checks on an operator's settings. */
public final class Limits {
  private Limits() {}

  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s=%d is out of range: expected %d to %d".formatted(name, value, min, max));
    }
  }
}
