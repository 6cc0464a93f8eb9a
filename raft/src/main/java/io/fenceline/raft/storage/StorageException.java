package io.fenceline.raft.storage;

import org.jspecify.annotations.Nullable;

/**
 * A failure of one replica's disk. It is not a {@code FencelineException}, because a state machine
 * would take that for a rejection that all replicas share.
 */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isCorruption;

  public StorageException(String message, boolean isCorruption, @Nullable Throwable cause) {
    super(message, cause);
    this.isCorruption = isCorruption;
  }

  /** Returns whether stored data is damaged or missing, as opposed to inaccessible. */
  public boolean isCorruption() {
    return isCorruption;
  }
}
