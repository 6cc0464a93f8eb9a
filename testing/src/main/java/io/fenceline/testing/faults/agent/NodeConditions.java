package io.fenceline.testing.faults.agent;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's control file, which its {@link FaultAgent} polls. While {@code
 * delaysCommits} is set, a worker keeps its leases but sends no commit.
 */
public record NodeConditions(
    long clockOffsetNanos, Disk disk, @Nullable Breakpoint breakpoint, boolean delaysCommits) {
  public static final NodeConditions HEALTHY = new NodeConditions(0, Disk.HEALTHY, null, false);

  public static NodeConditions ofClockOffset(long offsetNanos) {
    return new NodeConditions(offsetNanos, Disk.HEALTHY, null, false);
  }

  public static NodeConditions ofDisk(Disk disk) {
    return new NodeConditions(0, disk, null, false);
  }

  /** How a node's writes behave. */
  public enum Disk {
    HEALTHY,
    SLOW,
    /** A store's syncs block until the conditions change. */
    STALLED,
    FULL,
    /** Half of the writes fail, which leaves partial records. */
    FAILING
  }

  /** Halts or pauses the first process that reaches the step. */
  public record Breakpoint(Step step, boolean isAfter, boolean halts, String markerFile) {
    /** Atomically links {@code markerFile} to {@code holder}; returns false if it exists. */
    public boolean lockMarker(String holder) throws IOException {
      try {
        Files.createSymbolicLink(Path.of(markerFile), Path.of(holder));
        return true;
      } catch (FileAlreadyExistsException _) {
        return false;
      }
    }
  }
}
