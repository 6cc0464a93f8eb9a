package io.fenceline.coordinator.backup;

import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The markers of the restores from a backup directory. A marker outlives an interrupted restore and
 * its lock, and makes the next writer retain that restore's backup as hard links.
 */
record DirectoryReaders(Path directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryReaders.class);
  private static final Pattern MARKER_NAME = Pattern.compile("reader-(\\d{1,19})-(.+)");
  private static final String RETAINED_PREFIX = "retained-";

  /** A restore goes on without its marker, as from a read-only directory. */
  void writeMarker(String readerId, long startTime) {
    Path marker = getMarker(readerId, startTime);
    try {
      Files.write(marker, new byte[0]);
      DurableFiles.syncPath(directory);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("Cannot write {}: {}", marker, e.toString());
    }
  }

  void renewMarker(String readerId, long startTime) {
    var _ = getMarker(readerId, startTime).toFile().setLastModified(System.currentTimeMillis());
  }

  void deleteMarkers(String readerId) {
    for (Matcher marker : listMarkers()) {
      if (marker.group(2).equals(readerId)) {
        var _ = directory.resolve(marker.group()).toFile().delete();
      }
    }
  }

  /** Returns the backup that a writer has retained for {@code readerId}. */
  Optional<Path> findRetainedBackup(String readerId) {
    return listMarkers().stream()
        .filter(marker -> marker.group(2).equals(readerId))
        .map(marker -> directory.resolve(RETAINED_PREFIX + marker.group(1)))
        .filter(Files::isDirectory)
        .findFirst();
  }

  /**
   * Links the {@code contents} of the backup of {@code startTime} into a directory of their own, if
   * a marker names that backup. Needs the writer's lock.
   */
  void retainBackup(long startTime, List<Path> contents, Path workDirectory) throws IOException {
    Path retained = directory.resolve(RETAINED_PREFIX + startTime);
    if (Files.exists(retained) || !listRetainedDirectories().contains(retained)) {
      return;
    }
    Path staged = Files.createDirectories(workDirectory.resolve("retained"));
    try {
      for (Path content : contents.stream().filter(Files::exists).toList()) {
        linkTree(content, staged);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.warn("An interrupted restore from {} cannot continue: {}", directory, e.toString());
      Directories.deleteRecursively(staged);
      return;
    }
    RaftDirectory.syncTree(staged);
    Files.move(staged, retained);
    DurableFiles.syncPath(directory);
  }

  /** Deletes the expired markers, and the retained backups without one. Needs the writer's lock. */
  void deleteUnusedFiles() throws IOException {
    long minMillis = System.currentTimeMillis() - ReaderMarker.LIFETIME.toMillis();
    for (Matcher marker : listMarkers()) {
      Path file = directory.resolve(marker.group());
      if (file.toFile().lastModified() < minMillis) {
        Files.deleteIfExists(file);
      }
    }
    Set<Path> used = listRetainedDirectories();
    for (Path file : RaftDirectory.listFiles(directory)) {
      if (file.getFileName().toString().startsWith(RETAINED_PREFIX) && !used.contains(file)) {
        Directories.deleteRecursively(file);
      }
    }
  }

  private Path getMarker(String readerId, long startTime) {
    return directory.resolve("reader-" + startTime + "-" + readerId);
  }

  private void linkTree(Path source, Path targetDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path target = targetDirectory.resolve(directory.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        } else {
          Files.createLink(target, path);
        }
      }
    }
  }

  /** Returns the directories that the markers name, whether or not they exist. */
  private Set<Path> listRetainedDirectories() {
    Set<Path> directories = new HashSet<>();
    listMarkers()
        .forEach(marker -> directories.add(directory.resolve(RETAINED_PREFIX + marker.group(1))));
    return directories;
  }

  private List<Matcher> listMarkers() {
    return Files.isDirectory(directory)
        ? RaftDirectory.listFiles(directory).stream()
            .map(file -> MARKER_NAME.matcher(file.getFileName().toString()))
            .filter(Matcher::matches)
            .toList()
        : List.of();
  }
}
