package io.fenceline.coordinator.backup;

import io.fenceline.core.GroupId;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;

/**
 * One writer's changes to a {@link BackupRepository}. A commit replaces the complete backup
 * atomically, and must follow {@link BackupBlobs#finishPacks}. Not thread-safe.
 */
interface BackupSession extends Closeable {
  BackupBlobs getBlobs();

  /** Reads the earlier backup's tables, so that no commit shares a corrupt one. */
  default void verifyTables() {}

  /** Commits the local directory's checkpoints of the summary's start time. */
  void commitCheckpoints(BackupSummary summary) throws IOException;

  /**
   * Commits the current content of {@code stores}, which are the same in each round.
   *
   * @return false if the earlier backup remains, because a first upload is still under way
   */
  boolean commitRound(BackupSummary summary, Map<GroupId, RecordingStore> stores)
      throws IOException;

  /** Returns whether a restore may still read what the last commit has dropped. */
  boolean hasReaders();
}
