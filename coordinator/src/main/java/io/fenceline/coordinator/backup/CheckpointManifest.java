package io.fenceline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The objects of some databases' checkpoints in a bucket, by database and file name. */
record CheckpointManifest(Map<String, Map<String, StoredFile>> databases) {
  static final String DIRECTORY = "state/";
  static final CheckpointManifest EMPTY = new CheckpointManifest(Map.of());

  private static final int PART_BYTE_COUNT = 16 << 20;
  private static final int CONCURRENT_TRANSFER_COUNT = 4;

  /** {@code endHash} is that of the last bytes, which identify a table. */
  record StoredFile(ContentHash endHash, List<Part> parts) {}

  record Part(String key, int byteCount, ContentHash contentHash) {}

  /**
   * Uploads {@code checkpoints}, except for the tables that this manifest has.
   *
   * @param keys gives an unused key at each call
   */
  CheckpointManifest uploadCheckpoints(
      Map<String, Path> checkpoints, BackupObjects objects, Supplier<String> keys) {
    Map<String, Map<String, StoredFile>> uploaded = new TreeMap<>();
    checkpoints.forEach((database, checkpoint) ->
        uploaded.put(
            database,
            RaftDirectory.listFiles(checkpoint).stream()
                .gather(
                    Gatherers.mapConcurrent(
                        CONCURRENT_TRANSFER_COUNT,
                        file ->
                            Map.entry(
                                file.getFileName().toString(),
                                storeFile(database, file, objects, keys))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
    return new CheckpointManifest(uploaded);
  }

  /** Writes a database's verified files into the new directory {@code checkpoint}. */
  void downloadCheckpoint(String database, Path checkpoint, BackupObjects objects)
      throws IOException {
    Files.createDirectories(checkpoint);
    for (Map.Entry<String, StoredFile> file : requireNonNull(databases.get(database)).entrySet()) {
      Iterator<byte[]> parts =
          file.getValue().parts().stream()
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_TRANSFER_COUNT, part -> readPart(part, objects)))
              .iterator();
      try (OutputStream output =
          Files.newOutputStream(checkpoint.resolve(Path.of(file.getKey()).getFileName()))) {
        while (parts.hasNext()) {
          output.write(parts.next());
        }
      }
    }
  }

  Stream<Part> streamParts() {
    return databases.values().stream()
        .flatMap(files -> files.values().stream())
        .flatMap(file -> file.parts().stream());
  }

  /** Returns a manifest of the files whose parts all match {@code filter}. */
  CheckpointManifest filterFiles(Predicate<Part> filter) {
    Map<String, Map<String, StoredFile>> kept = new TreeMap<>();
    databases.forEach((database, files) -> {
      Map<String, StoredFile> keptFiles = new HashMap<>(files);
      keptFiles.values().removeIf(file -> !file.parts().stream().allMatch(filter));
      kept.put(database, keptFiles);
    });
    return new CheckpointManifest(kept);
  }

  static boolean isIntact(Part part, BackupObjects objects) {
    return objects
        .findRange(part.key(), new ByteRange(0, part.byteCount()))
        .filter(content -> ContentHash.of(content).equals(part.contentHash()))
        .isPresent();
  }

  private static byte[] readPart(Part part, BackupObjects objects) {
    return objects.readVerified(
        part.key(),
        part.byteCount(),
        content -> ContentHash.of(content).equals(part.contentHash()));
  }

  private StoredFile storeFile(
      String database, Path file, BackupObjects objects, Supplier<String> keys) {
    long size = file.toFile().length();
    int endByteCount = (int) Math.min(size, CheckpointDownload.TABLE_END_BYTE_COUNT);
    ContentHash endHash = hashRange(file, size - endByteCount, endByteCount);
    StoredFile earlier =
        databases.getOrDefault(database, Map.of()).get(file.getFileName().toString());
    if (file.toString().endsWith(".sst") && earlier != null && earlier.endHash().equals(endHash)) {
      return earlier;
    }
    List<Part> parts = new ArrayList<>();
    for (long offset = 0; offset < size; offset += PART_BYTE_COUNT) {
      int byteCount = (int) Math.min(PART_BYTE_COUNT, size - offset);
      parts.add(new Part(keys.get(), byteCount, hashRange(file, offset, byteCount)));
      objects.putFileRange(parts.getLast().key(), file, offset, byteCount);
    }
    return new StoredFile(endHash, parts);
  }

  private static ContentHash hashRange(Path file, long offset, int byteCount) {
    try (var input =
        new DigestInputStream(
            BackupObjects.openFileRange(file, offset, byteCount), ContentHash.createDigest())) {
      input.transferTo(OutputStream.nullOutputStream());
      return ContentHash.fromDigest(input.getMessageDigest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
