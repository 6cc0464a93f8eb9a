package io.fenceline.coordinator.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Holds a backup's packs by name. Reads and deletions are thread-safe. */
interface PackStorage {
  /** A pack's name, and its size with its list. */
  record StoredPack(String name, long byteCount) {}

  Stream<StoredPack> streamPacks();

  /** Returns zeros for bytes that the pack lacks. */
  byte[] readRange(String name, long offset, int byteCount);

  BackupPack.Writer createWriter() throws IOException;

  /** Starts to store the file of a finished writer, under the file's name. */
  void addPack(Path file);

  /** Returns once all added packs are durable. */
  void syncPacks() throws IOException;

  void deletePack(String name);
}
