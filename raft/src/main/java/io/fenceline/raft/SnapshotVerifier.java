package io.fenceline.raft;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import io.fenceline.raft.storage.RaftSnapshots;
import io.fenceline.raft.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a replica's snapshot in the background when a peer refuses it. Confined to one thread.
 */
final class SnapshotVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotVerifier.class);

  private final Supplier<@Nullable SnapshotReader> snapshots;
  private final BooleanSupplier refusalPoller;
  private CompletableFuture<Boolean> isCorrupt = CompletableFuture.completedFuture(false);

  SnapshotVerifier(Supplier<@Nullable SnapshotReader> snapshots, BooleanSupplier refusalPoller) {
    this.snapshots = snapshots;
    this.refusalPoller = refusalPoller;
  }

  /** Returns whether a verification has found corruption since the last call. Never blocks. */
  boolean pollCorruption() {
    if (!isCorrupt.isDone()) {
      return false;
    }
    CompletableFuture<Boolean> result = isCorrupt;
    isCorrupt =
        refusalPoller.getAsBoolean()
            ? CompletableFuture.supplyAsync(
                this::detectCorruption, Thread.ofPlatform().daemon()::start)
            : CompletableFuture.completedFuture(false);
    return result.join();
  }

  private boolean detectCorruption() {
    try (SnapshotReader snapshot = snapshots.get()) {
      if (snapshot != null) {
        RaftSnapshots.verifyAllFiles(snapshot);
      }
      return false;
    } catch (StorageException | IOException | UncheckedIOException e) {
      LOGGER.error("This coordinator's snapshot is corrupt; check its disk: {}", e.getMessage());
      return true;
    }
  }
}
