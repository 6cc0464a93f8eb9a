package io.fenceline.coordinator.backup;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.Futures;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.admin.AdminProtocol.LogPage;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a group's log after an export, also while its reader is busy, because the next snapshots
 * truncate that log. Each read renews the hold on retired blobs. Thread-safe.
 */
final class LogTail implements AutoCloseable {
  private static final Duration READ_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_BUFFERED_BYTE_COUNT = 32 << 20;

  private final GroupClient groups;
  private final StateExport export;
  private final List<byte[]> entries = new ArrayList<>();
  private final PeriodicTask reads;
  private long bufferedByteCount;
  private long nextIndex;
  private volatile long heldIndex;

  LogTail(GroupClient groups, StateExport export) {
    this.groups = groups;
    this.export = export;
    nextIndex = export.logEnd().entryIndex();
    heldIndex = nextIndex - 1;
    reads = PeriodicTask.start("log-tail", READ_INTERVAL, this::readAhead);
  }

  /** Reads once more, and returns the entries since the last call. */
  synchronized LogPage takeEntries() {
    boolean isComplete = readPage();
    var page = new LogPage(List.copyOf(entries), isComplete);
    entries.clear();
    bufferedByteCount = 0;
    return page;
  }

  /** Lets the stores delete the blobs that the entries up to {@code index} have retired. */
  void releaseBlobs(long index) {
    heldIndex = index;
  }

  @Override
  public void close() {
    reads.close();
  }

  private synchronized void readAhead() {
    boolean isComplete = false;
    while (!isComplete && bufferedByteCount < MAX_BUFFERED_BYTE_COUNT) {
      isComplete = readPage();
    }
  }

  private boolean readPage() {
    LogPage page =
        groups.call(
            new AdminProtocol.ReadLog(export.groupId(), nextIndex, export.exportId(), heldIndex));
    entries.addAll(page.entries());
    nextIndex += page.entries().size();
    bufferedByteCount += page.entries().stream().mapToLong(entry -> entry.length).sum();
    if (page.entries().isEmpty() && !page.isComplete()) {
      // The leader has yet to store entries that the other voters have committed.
      Futures.sleep(Duration.ofMillis(5));
    }
    return page.isComplete();
  }
}
