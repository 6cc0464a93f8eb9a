package io.fenceline.coordinator.backup;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The object {@code backup.json} of a bucket, which only a conditional write replaces.
 *
 * @param writerId identifies the process that may replace it
 * @param epoch rises with each session of a writer
 * @param isFollowing whether that session replaces it every few seconds
 * @param backup null until the first backup is complete
 */
record BucketHead(
    int formatVersion, String writerId, long epoch, boolean isFollowing, @Nullable Commit backup) {
  static final String KEY = "backup.json";

  /** A complete backup: the checkpoints of a manifest, and then the logs [firstLog, endLog). */
  record Commit(
      BackupSummary summary, String manifestKey, String logDirectory, long firstLog, long endLog) {
    static String formatLogKey(String logDirectory, long number) {
      return "%s%012d".formatted(logDirectory, number);
    }
  }

  /** One round's changes, by database. */
  record RedoLog(Map<String, byte[]> changes) {}

  static BucketHead parseHead(String text, String location) {
    BucketHead head = Codec.fromJson(text, BucketHead.class);
    BackupSummary.checkFormatVersion(head.formatVersion, location);
    if (head.epoch == 0) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is a copy of a backup directory. Download it, and name that directory"
              .formatted(location));
    }
    return head;
  }
}
