package io.fenceline.coordinator.backup;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Where a backup is kept: a directory or a bucket. See docs/formats/backup.md. */
public abstract sealed class BackupRepository implements Closeable
    permits BackupDirectory, BackupBucket {
  /** Fails with {@code NOT_FOUND} if there is no complete backup. */
  public abstract BackupSummary readSummary() throws IOException;

  /**
   * Keeps writers from deleting the complete backup's files until the result is closed.
   *
   * @param isUnfinished whether the restore must be repeated, and so needs the same backup again
   */
  public abstract CompleteBackup openForRestore(BooleanSupplier isUnfinished) throws IOException;

  /** Returns the directory that receives new checkpoints. */
  abstract BackupDirectory getLocalDirectory();

  /** Must enclose every session. */
  abstract Closeable lockForWriting() throws IOException;

  /** Starts to replace the complete backup, if there is none or {@code check} accepts it. */
  abstract BackupSession startSession(Consumer<CompleteBackup> check) throws IOException;

  FencelineException createMissingBackupError() {
    return new FencelineException(ErrorCode.NOT_FOUND, this + " holds no complete backup");
  }

  FencelineException createForeignContentError() {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT, this + " is neither empty nor a backup");
  }
}
