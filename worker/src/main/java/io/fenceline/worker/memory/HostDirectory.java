package io.fenceline.worker.memory;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.DiskSpace;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a {@link HostCache}. Any user can create files beside it, so it is checked once
 * and then accessed through its descriptor, never through its path. Thread-safe.
 */
public final class HostDirectory {
  /** Linux keeps the files of this directory in memory. */
  private static final Path MEMORY_ROOT = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(HostDirectory.class);
  private static final String NAME_PREFIX = "fenceline-cache-";
  private static final int SCOPE_DIGIT_COUNT = 32;
  private static final String WORKER_PREFIX = "worker-";
  private static final Set<PosixFilePermission> PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  /** A worker that has not renewed its marker for this long is taken for dead. */
  static final Duration MARKER_TIMEOUT = Duration.ofMinutes(2);

  private final SecureDirectoryStream<Path> descriptor;

  private HostDirectory(SecureDirectoryStream<Path> descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns the directory of the current user's workers that have {@code scope}. */
  public static Path resolvePath(ContentHash scope) {
    String digits = ContentHash.of(scope + System.getProperty("user.name")).toString();
    return MEMORY_ROOT.resolve(NAME_PREFIX + digits.substring(0, SCOPE_DIGIT_COUNT));
  }

  /** Measures the file system of {@code path}, whose free space the host's memory also limits. */
  static DiskSpace measureSpace(Path path) {
    DiskSpace space = DiskSpace.measure(path);
    try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
      long availableByteCount =
          lines
              .filter(line -> line.startsWith("MemAvailable:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
              .findFirst()
              .orElse(Long.MAX_VALUE);
      return new DiskSpace(
          space.totalByteCount(), Math.min(space.freeByteCount(), availableByteCount));
    } catch (IOException _) {
      return space;
    }
  }

  /** Creates the directory if it is missing. Throws unless only the current user can access it. */
  @SuppressWarnings("StreamResourceLeak") // Mapped files use the descriptor as long as they live.
  static HostDirectory open(Path path) throws IOException {
    try {
      Files.createDirectory(path, PosixFilePermissions.asFileAttribute(PERMISSIONS));
    } catch (FileAlreadyExistsException _) {
      // Another worker has created it.
    }
    DirectoryStream<Path> stream = Files.newDirectoryStream(path);
    try {
      if (stream instanceof SecureDirectoryStream<Path> descriptor) {
        PosixFileAttributes attributes =
            descriptor.getFileAttributeView(PosixFileAttributeView.class).readAttributes();
        if (attributes.permissions().equals(PERMISSIONS) && isOwnDirectory(path, attributes)) {
          return new HostDirectory(descriptor);
        }
      }
      throw new IOException("%s is not a directory that only this user can access".formatted(path));
    } catch (IOException | RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  /** Frees the files. A worker that still runs keeps those that it reads, and starts again. */
  public static void deleteDirectory(Path path) {
    try {
      if (Files.exists(path, NOFOLLOW_LINKS)) {
        HostDirectory directory = open(path);
        try (var _ = directory.descriptor) {
          for (String name : directory.listNames()) {
            directory.deleteFile(name);
          }
        }
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot delete {}: {}", path, e.toString());
    }
  }

  /** Deletes the directories in {@code root} that the current user's dead workers have left. */
  static void deleteAbandonedDirectories(Path root, long nowMillis) throws IOException {
    String glob = NAME_PREFIX + "[0-9a-f]".repeat(SCOPE_DIGIT_COUNT);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root, glob)) {
      for (Path path : paths) {
        // Each renewal of a marker changes the directory.
        long modificationMillis = path.toFile().lastModified();
        if (nowMillis - modificationMillis > MARKER_TIMEOUT.toMillis()) {
          deleteDirectory(path);
        }
      }
    }
  }

  /** Shows that the worker {@code incarnation} uses the directory. Throws if that is deleted. */
  void renewMarker(long incarnation, long nowMillis) throws IOException {
    String name = getMarkerName(incarnation);
    openFile(name, CREATE, WRITE).close();
    FileTime now = FileTime.fromMillis(nowMillis);
    setTimes(name, now, now);
    descriptor.getFileAttributeView(BasicFileAttributeView.class).setTimes(now, now, null);
  }

  static String getMarkerName(long incarnation) {
    return WORKER_PREFIX + Long.toHexString(incarnation);
  }

  static boolean isMarker(String name) {
    return name.startsWith(WORKER_PREFIX);
  }

  List<String> listNames() throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> paths = descriptor.newDirectoryStream(Path.of("."))) {
      paths.forEach(path -> names.add(path.getFileName().toString()));
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
    return names;
  }

  FileChannel openFile(String name, OpenOption... options) throws IOException {
    return (FileChannel) descriptor.newByteChannel(Path.of(name), Set.of(options));
  }

  /** Returns null if the file does not exist or cannot be examined. */
  @Nullable BasicFileAttributes findAttributes(String name) {
    try {
      return getView(name).readAttributes();
    } catch (IOException _) {
      return null;
    }
  }

  /** A null {@code modificationTime} stays as it is. */
  void setTimes(String name, @Nullable FileTime modificationTime, FileTime accessTime)
      throws IOException {
    getView(name).setTimes(modificationTime, accessTime, null);
  }

  void renameFile(String oldName, String newName) throws IOException {
    descriptor.move(Path.of(oldName), descriptor, Path.of(newName));
  }

  void deleteFile(String name) {
    try {
      descriptor.deleteFile(Path.of(name));
    } catch (NoSuchFileException _) {
      // Another worker has deleted it.
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the shared file {}: {}", name, e.toString());
    }
  }

  private BasicFileAttributeView getView(String name) {
    return descriptor.getFileAttributeView(Path.of(name), BasicFileAttributeView.class);
  }

  /** Tells whether {@code path} itself has {@code attributes}, and belongs to the current user. */
  private static boolean isOwnDirectory(Path path, PosixFileAttributes attributes)
      throws IOException {
    Object inode = Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey();
    return attributes.fileKey().equals(inode)
        && attributes.owner().equals(Files.getOwner(Path.of("/proc/self")));
  }
}
