package io.fenceline.cluster.blob;

import io.fenceline.cluster.blob.ObjectStorage.Revision;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Checks that a bucket honors conditional writes, which are the only fence between its writers. */
public final class ConditionalWrites {
  private static final Revision STALE_REVISION =
      new Revision("", '"' + "0".repeat(32) + '"', Instant.EPOCH);

  private ConditionalWrites() {}

  /**
   * Writes {@code text} again under each false condition, and fails with {@code INVALID_ARGUMENT}
   * if the server accepts that. The object {@code key} must exist, and have {@code text}.
   */
  public static void checkConditions(ObjectStorage storage, String key, String text) {
    checkCondition(storage, key, null, text);
    checkCondition(storage, key, STALE_REVISION, text);
  }

  private static void checkCondition(
      ObjectStorage storage, String key, @Nullable Revision expected, String text) {
    boolean isWritten;
    try {
      isWritten = storage.replaceRevision(key, expected, text);
    } catch (FencelineException _) {
      // A bucket at its quota refuses the request before it looks at the condition.
      return;
    }
    if (isWritten) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The server of %s ignores %s on a PUT, so two writers could delete each other's objects. Use a server that honors conditional writes"
              .formatted(storage.formatUrl(""), expected == null ? "If-None-Match" : "If-Match"));
    }
  }
}
