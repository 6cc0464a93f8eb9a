package io.fenceline.protocol.gate;

import io.fenceline.core.ErrorCode;

/** Why a run or an attempt failed. */
public record RunFailure(ErrorCode errorCode, String message) {
  private static final int MAX_MESSAGE_LENGTH = 4_000;

  public RunFailure {
    if (message.length() > MAX_MESSAGE_LENGTH) {
      message = message.substring(0, MAX_MESSAGE_LENGTH - 3) + "...";
    }
  }

  /** Returns whether every attempt would fail in the same way, so that a retry is pointless. */
  public boolean isPermanent() {
    return errorCode.getCategory() == ErrorCode.Category.USER
        || errorCode == ErrorCode.HASH_MISMATCH;
  }
}
