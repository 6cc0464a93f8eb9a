package io.fenceline.worker.memory;

import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.PageFaults;
import io.fenceline.core.segment.ScratchMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file of a {@link DiskCache}. Its name holds its key, size and checksum. Thread-safe. */
public final class CachedFile {
  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]+)-SEGMENT-([0-9a-f]{64})-([0-9]{1,10})-([0-9]{1,10})");

  // Stand for the modification time. The mapping of a deleted file stays valid.
  private static final long TRUNCATED = Long.MIN_VALUE;
  private static final long DELETED = Long.MIN_VALUE / 2;

  private final Path path;
  private final CacheKey key;
  private final long byteCount;
  private final long checksum;
  private volatile @Nullable MappedCopy mapping;
  private volatile boolean isOwnWrite;

  CachedFile(Path directory, String scope, CacheKey key, long byteCount, long checksum) {
    this.key = key;
    this.byteCount = byteCount;
    this.checksum = checksum;
    path = directory.resolve(scope + "-" + key.getFileName() + "-" + byteCount + "-" + checksum);
  }

  /** Returns empty unless {@code path} is the name of a complete file of {@code scope}. */
  static Optional<CachedFile> parsePath(Path path, String scope) {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches() || !name.group(1).equals(scope)) {
      return Optional.empty();
    }
    return Optional.of(
        new CachedFile(
            path.resolveSibling(""),
            scope,
            new CacheKey(CacheKey.Kind.SEGMENT, ContentHash.parse(name.group(2))),
            Long.parseLong(name.group(3)),
            Long.parseLong(name.group(4))));
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the file's mapping if it has one that needs no new check before it is read. */
  public Optional<MappedCopy> findMapping() {
    return Optional.ofNullable(mapping).filter(_ -> readModificationNanos() == 0);
  }

  /** Returns the file's one mapping, after verifying it. */
  public synchronized MappedCopy mapContent() throws IOException {
    if (readModificationNanos() != 0) {
      throw new IOException("%s was modified or deleted".formatted(path));
    }
    if (mapping == null) {
      try (FileChannel channel = FileChannel.open(path)) {
        var copy =
            new MappedCopy(
                channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, Arena.ofAuto()),
                checksum,
                this::countChanges);
        if (!isOwnWrite) {
          copy.verifyChecksum();
        }
        mapping = copy;
      }
    }
    return mapping;
  }

  CacheKey getKey() {
    return key;
  }

  Path getPath() {
    return path;
  }

  boolean isMapped() {
    return mapping != null;
  }

  /** Sets the modification time to the epoch, so that any later write changes it. */
  void writeContent(MemorySegment content) throws IOException {
    Path temporaryPath =
        Files.createTempFile(Files.createDirectories(path.resolveSibling("")), "partial", null);
    try {
      try (FileChannel channel = FileChannel.open(temporaryPath, WRITE)) {
        ScratchMemory.fillFile(channel, content, byteCount);
      }
      Files.setLastModifiedTime(temporaryPath, FileTime.fromMillis(0));
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      isOwnWrite = true;
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  /**
   * Unlike an unlinked file, this one can be changed by another process. A truncation throws,
   * because a checksum past the end of the file would end this one.
   */
  private long countChanges() {
    long modificationNanos = readModificationNanos();
    if (modificationNanos == TRUNCATED) {
      throw new FencelineException(ErrorCode.BLOB_UNAVAILABLE, "%s is truncated".formatted(path));
    }
    return PageFaults.countMajorFaults() + modificationNanos;
  }

  private long readModificationNanos() {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return attributes.size() < byteCount
          ? TRUNCATED
          : attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      return DELETED;
    }
  }
}
