package io.fenceline.raft.storage;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The layout of a coordinator's replicated state on disk; see docs/formats/coordinator.md. */
public final class RaftDirectory {

  private static final String FORMAT_VERSION = "6";

  /** Their entries and values are read as they are, so an upgrade changes only the version file. */
  private static final List<String> OLDER_FORMAT_VERSIONS = List.of("1", "2", "3", "4", "5");

  private static final String QUARANTINE_PREFIX = "raft.corrupt-";

  private final Path dataDirectory;
  private final Path root;

  /** Creates the layout in {@code dataDirectory} if it is absent. */
  public RaftDirectory(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    root = dataDirectory.resolve("raft");
    try {
      Files.createDirectories(root);
      DurableFiles.syncPath(dataDirectory);
      if (!Files.exists(getVersionFile())) {
        writeVersionFile();
      }
      RocksDatabases.loadLibrary(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listFiles(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flushes {@code directory} and everything in it to the device. */
  public static void syncTree(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        DurableFiles.syncPath(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getLogDirectory() {
    return root.resolve("log");
  }

  public Path getStateDirectory(GroupId groupId) {
    return root.resolve(groupId + ".state");
  }

  public Path getSnapshotDirectory(GroupId groupId) {
    return root.resolve(groupId + ".snapshots");
  }

  public Path getExportDirectory(GroupId groupId) {
    return root.resolve(groupId + ".export");
  }

  public Path getSupersededFile() {
    return root.resolve("superseded");
  }

  /** Makes the entries of the log's and snapshots' directories durable. */
  public void syncEntries() {
    try {
      DurableFiles.syncPath(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether this coordinator was last the only voter of a group. */
  public boolean isSoleVoter() {
    return Files.exists(getSoleVoterFile());
  }

  public void setSoleVoter(boolean isSoleVoter) {
    try {
      if (isSoleVoter) {
        DurableFiles.writeAtomically(getSoleVoterFile(), new byte[0]);
      } else {
        Files.deleteIfExists(getSoleVoterFile());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Renames the state so that the next start finds none, and returns its new path. */
  public Path quarantineState() {
    try {
      return Files.move(
          root, dataDirectory.resolve(QUARANTINE_PREFIX + System.currentTimeMillis()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasQuarantinedState() {
    return listFiles(dataDirectory).stream()
        .anyMatch(file -> file.getFileName().toString().startsWith(QUARANTINE_PREFIX));
  }

  /**
   * Refuses an unknown version. The file holds the version twice, so damage is told from a new one.
   */
  public void checkFormatVersion() {
    String text;
    try {
      text = Files.readString(getVersionFile(), StandardCharsets.ISO_8859_1).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> copies = List.of(text.split(" ", -1));
    if (copies.stream().allMatch(FORMAT_VERSION::equals)) {
      return;
    }
    if (OLDER_FORMAT_VERSIONS.contains(copies.getFirst())
        && copies.stream().allMatch(copies.getFirst()::equals)) {
      writeVersionFile();
      return;
    }
    if (copies.size() != 2 || !copies.getFirst().equals(copies.getLast())) {
      throw new StorageException("%s is damaged".formatted(getVersionFile()), true, null);
    }
    throw new FencelineException(
        ErrorCode.UNSUPPORTED_FORMAT,
        "%s is '%s'; this release reads 1 to %s"
            .formatted(getVersionFile(), copies.getFirst(), FORMAT_VERSION));
  }

  private void writeVersionFile() {
    try {
      DurableFiles.writeAtomically(
          getVersionFile(),
          (FORMAT_VERSION + " " + FORMAT_VERSION).getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getVersionFile() {
    return root.resolve("format_version");
  }

  private Path getSoleVoterFile() {
    return root.resolve("sole_voter");
  }
}
