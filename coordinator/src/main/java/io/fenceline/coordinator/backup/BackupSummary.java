package io.fenceline.coordinator.backup;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.raft.state.HistoryPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup, which has everything that was acknowledged before {@code startTime}.
 *
 * @param history the catalog's; null before release 0.5.0
 * @param positions each group's last command, by the group's index; null before release 0.7.0
 * @param lostBlobCount the referenced blobs that it lacks, because the cluster had lost them
 */
public record BackupSummary(
    int formatVersion,
    long startTime,
    int gateShardCount,
    long blobCount,
    long blobByteCount,
    @Nullable GroupHistory history,
    @Nullable List<HistoryPosition> positions,
    long lostBlobCount) {
  static final int FORMAT_VERSION = 2;

  static void checkFormatVersion(int formatVersion, String location) {
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Backup %s has format_version=%d; this release reads 1 to %d"
              .formatted(location, formatVersion, FORMAT_VERSION));
    }
  }
}
