package io.fenceline.ingest.sort;

import io.fenceline.core.Directories;
import io.fenceline.core.memory.MemoryUse;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/** The temporary directory and the task permits that a gateway's jobs share. Thread-safe. */
public final class Workspace {
  private static final long BYTES_PER_TASK = 120L << 20;

  private final Path root;
  private final Semaphore permits;

  /** Takes over {@code root}, deleting what a crashed process left there. */
  public Workspace(Path root) {
    this(root, computeMaxTaskCount());
  }

  /** As {@link #Workspace(Path)}, with at most {@code maxTaskCount} tasks running at once. */
  public Workspace(Path root, int maxTaskCount) {
    this.root = root;
    Directories.deleteRecursively(root);
    permits = new Semaphore(maxTaskCount, true);
  }

  public TaskGroup createTaskGroup() {
    return new TaskGroup(permits);
  }

  public ScratchSpace createScratchSpace() {
    return new ScratchSpace(root);
  }

  private static int computeMaxTaskCount() {
    // More tasks than cores, because some wait for the stores.
    return Math.clamp(
        MemoryUse.IMPORT_TASKS.getLimit() / BYTES_PER_TASK,
        1,
        Runtime.getRuntime().availableProcessors() + 2);
  }
}
