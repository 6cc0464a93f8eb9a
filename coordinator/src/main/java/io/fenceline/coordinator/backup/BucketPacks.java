package io.fenceline.coordinator.backup;

import io.fenceline.core.ByteRange;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** The packs in a bucket. A new one is a file in {@code spoolDirectory} until it is uploaded. */
final class BucketPacks implements PackStorage {
  private static final String DIRECTORY = "blobs/";

  /** Small enough that the packs of one round are uploaded in parallel. */
  private static final long TARGET_BYTE_COUNT = 32 << 20;

  private static final int MAX_UPLOAD_COUNT = 8;

  private final BackupObjects objects;
  private final Path spoolDirectory;
  private final Queue<Future<?>> uploads = new ArrayDeque<>();

  BucketPacks(BackupObjects objects, Path spoolDirectory) {
    this.objects = objects;
    this.spoolDirectory = spoolDirectory;
  }

  @Override
  public Stream<StoredPack> streamPacks() {
    return objects
        .streamObjects(DIRECTORY)
        .map(object ->
            new StoredPack(object.key().substring(DIRECTORY.length()), object.byteCount()));
  }

  @Override
  public byte[] readRange(String name, long offset, int byteCount) {
    return objects
        .findRange(DIRECTORY + name, new ByteRange(Math.toIntExact(offset), byteCount))
        .orElseGet(() -> new byte[byteCount]);
  }

  @Override
  public BackupPack.Writer createWriter() throws IOException {
    Files.createDirectories(spoolDirectory);
    return new BackupPack.Writer(
        spoolDirectory.resolve(UUID.randomUUID() + BackupPack.SUFFIX),
        TARGET_BYTE_COUNT,
        /* isDurable= */ false);
  }

  @Override
  public void addPack(Path file) {
    awaitUploads(MAX_UPLOAD_COUNT - 1);
    uploads.add(
        Futures.startAsync(() -> {
          objects.putFileRange(
              DIRECTORY + file.getFileName(), file, 0, Math.toIntExact(file.toFile().length()));
          return file.toFile().delete();
        }));
  }

  @Override
  public void syncPacks() {
    awaitUploads(0);
  }

  @Override
  public void deletePack(String name) {
    objects.deleteObject(DIRECTORY + name);
  }

  /** A failed upload stays queued, so that no later commit can succeed without its pack. */
  private void awaitUploads(int maxRemainingCount) {
    while (uploads.size() > maxRemainingCount) {
      Futures.await(uploads.element());
      uploads.remove();
    }
  }
}
