package io.fenceline.store.disk;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests a disk with a synced write, because the index and the page cache outlive its failure.
 * Thread-safe, if one thread probes.
 */
public final class DiskProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

  private final Path file;
  private final TimeSource timeSource;
  private final BooleanSupplier isFull;
  private volatile @Nullable Long firstFailureNanos;
  private volatile @Nullable Long probeStartNanos;

  DiskProbe(Path directory, TimeSource timeSource, BooleanSupplier isFull) {
    file = directory.resolve("probe");
    this.timeSource = timeSource;
    this.isFull = isFull;
  }

  public void probeDisk() {
    probeStartNanos = timeSource.getMonotonicNanos();
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1), 0);
      channel.force(false);
      firstFailureNanos = null;
    } catch (IOException e) {
      if (isFull.getAsBoolean()) {
        firstFailureNanos = null;
      } else if (firstFailureNanos == null) {
        LOGGER.error("Cannot write {}: {}", file, e.toString());
        firstFailureNanos = timeSource.getMonotonicNanos();
      }
    } finally {
      probeStartNanos = null;
    }
  }

  /** Returns for how long the current probe has been in progress, or 0. */
  public long getPendingMillis() {
    Long startNanos = probeStartNanos;
    return startNanos == null
        ? 0
        : (timeSource.getMonotonicNanos() - startNanos) / Times.MILLISECOND;
  }

  public boolean isFailing() {
    return firstFailureNanos != null;
  }

  /** Returns for how long every probe has failed, or 0. */
  long getFailureNanos() {
    Long startNanos = firstFailureNanos;
    return startNanos == null ? 0 : timeSource.getMonotonicNanos() - startNanos;
  }
}
