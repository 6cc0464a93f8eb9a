package io.fenceline.coordinator.backup;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.FencelineException;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An object that keeps a bucket's writers from deleting anything. A restore writes it before it
 * reads the head, and a writer looks for one between a commit and its deletions.
 */
final class ReaderMarker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderMarker.class);
  private static final String DIRECTORY = "readers/";
  static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  /** Leaves time to repeat an interrupted restore. */
  static final Duration LIFETIME = Duration.ofDays(1);

  private final ObjectStorage storage;
  private final String key;
  private final PeriodicTask renewals;
  private boolean isClosed;

  ReaderMarker(ObjectStorage storage, String readerId) {
    this.storage = storage;
    key = DIRECTORY + readerId;
    renewMarker();
    renewals = PeriodicTask.start("reader-marker", RENEWAL_INTERVAL, this::renewMarker);
  }

  static boolean hasReaders(BackupObjects objects) {
    return objects
        .streamObjects(DIRECTORY)
        .anyMatch(marker -> objects.measureAge(marker.modifiedTime()).compareTo(LIFETIME) < 0);
  }

  /** Ends the renewals, and keeps the marker. */
  @Override
  public synchronized void close() {
    isClosed = true;
    renewals.close();
  }

  void deleteMarker() {
    try {
      storage.deleteObject(key);
    } catch (FencelineException e) {
      LOGGER.warn("{}. The backup may keep its unused objects for a day", e.getMessage());
    }
  }

  private synchronized void renewMarker() {
    try {
      if (!isClosed) {
        storage.replaceRevision(key, storage.findRevision(key), UUID.randomUUID().toString());
      }
    } catch (FencelineException e) {
      LOGGER.warn("{}. The restore can fail if 'cluster backup' runs meanwhile", e.getMessage());
    }
  }
}
