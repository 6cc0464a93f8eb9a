package io.fenceline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Halts a coordinator that has led alone from an old copy of its disk, and refuses its later
 * starts. Its log cannot be merged with the cluster's. Thread-safe.
 */
final class BranchGuard {
  private final Path markerFile;
  private final Supplier<BranchState> stateSupplier;

  BranchGuard(Path markerFile, Supplier<BranchState> stateSupplier) {
    this.markerFile = markerFile;
    this.stateSupplier = stateSupplier;
  }

  BranchState getState() {
    return stateSupplier.get();
  }

  void checkNotSuperseded() {
    if (Files.exists(markerFile)) {
      throw createError();
    }
  }

  void checkPeer(BranchState peer) {
    if (getState().isSupersededBy(peer)) {
      haltProcess(peer.replica().address());
    }
  }

  /** {@code witness} is the node that knows the other branch. */
  synchronized void haltProcess(Address witness) {
    FencelineException error = createError();
    try {
      DurableFiles.writeAtomically(markerFile, (witness + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      error.addSuppressed(e);
    }
    LogApplier.haltProcess(error);
  }

  private FencelineException createError() {
    return new FencelineException(
        ErrorCode.INVALID_STATE,
        "This coordinator has led alone from an old copy of its disk, and lacks commits that the node named in %s knows. Start it, and the stores that ran with it, on new, empty directories, and repeat the writes that it acknowledged. Keep the old directories until the cluster serves its data. If that node has the old copy instead, stop it and delete the file"
            .formatted(markerFile));
  }
}
