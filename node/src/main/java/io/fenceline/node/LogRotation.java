package io.fenceline.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/**
 * Bounds the file to which a node's stderr is appended. It is copied and truncated instead of
 * renamed, because the JVM and plug-in processes write to it through inherited descriptors.
 */
public record LogRotation(Path logFile, long maxByteCount) {
  /** The system property by which the launcher names the file. */
  public static final String FILE_PROPERTY = "fenceline.log.file";

  private static final long MAX_BYTE_COUNT = 32L << 20;

  static Optional<LogRotation> findConfigured() {
    return Optional.ofNullable(System.getProperty(FILE_PROPERTY))
        .map(file -> new LogRotation(Path.of(file), MAX_BYTE_COUNT));
  }

  /** Moves the content of a full log to {@code NAME.log.1}, replacing that file. */
  void rotateIfFull() throws IOException {
    if (Files.size(logFile) < maxByteCount) {
      return;
    }
    try {
      Files.copy(logFile, Path.of(logFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
    } finally {
      // A full disk has no space for the copy, and needs the truncation most.
      Files.write(logFile, new byte[0]);
    }
  }
}
