package io.fenceline.raft.storage;

import io.fenceline.core.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Verifies a large state's tables after its start, so that a restart takes no longer as the state
 * grows. No corrupt byte is used meanwhile, because RocksDB verifies each block that it reads. Once
 * corruption is found, a marker makes the next start verify first, and so replace the state.
 * Thread-safe.
 */
public final class DeferredVerifier {
  private static final long MAX_EAGER_BYTE_COUNT = 256L << 20;

  private final Path stateDirectory;
  private final long maxEagerByteCount;
  private final Consumer<StorageException> corruptionHandler;

  public DeferredVerifier(Path stateDirectory, Consumer<StorageException> corruptionHandler) {
    this(stateDirectory, MAX_EAGER_BYTE_COUNT, corruptionHandler);
  }

  DeferredVerifier(
      Path stateDirectory, long maxEagerByteCount, Consumer<StorageException> corruptionHandler) {
    this.stateDirectory = stateDirectory;
    this.maxEagerByteCount = maxEagerByteCount;
    this.corruptionHandler = corruptionHandler;
  }

  /** Replaces the state directory with a copy of {@code checkpoint}. */
  public RocksKeyValueStore openStore(Path checkpoint) {
    List<Path> tables =
        RaftDirectory.listFiles(checkpoint).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .toList();
    boolean isEager =
        Files.exists(getMarkerFile())
            || tables.stream().mapToLong(file -> file.toFile().length()).sum() <= maxEagerByteCount;
    var store = new RocksKeyValueStore(stateDirectory, checkpoint, isEager);
    if (isEager) {
      var _ = getMarkerFile().toFile().delete();
    } else {
      Thread.ofPlatform().daemon().name("state-verifier").start(() -> verifyTables(tables, store));
    }
    return store;
  }

  /** Makes the next start verify all tables before it uses any. */
  public void markCorrupt() {
    try {
      DurableFiles.writeAtomically(getMarkerFile(), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void verifyTables(List<Path> tables, RocksKeyValueStore store) {
    for (Path table : tables) {
      Path file = stateDirectory.resolve(table.getFileName());
      try {
        RocksDatabases.verifyTable(file);
      } catch (StorageException e) {
        // A compaction verifies the tables that it replaces.
        if (e.isCorruption() && Files.exists(file) && store.isOpen()) {
          corruptionHandler.accept(e);
          return;
        }
      }
    }
  }

  private Path getMarkerFile() {
    return stateDirectory.resolveSibling(stateDirectory.getFileName() + ".suspect");
  }
}
