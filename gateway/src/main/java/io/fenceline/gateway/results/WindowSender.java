package io.fenceline.gateway.results;

import io.fenceline.core.result.ResultBlob;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.http.MemoryBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Passes the selected rows of windows to one subscriber, within the gateway's memory budget. */
final class WindowSender {
  /** The limit on open requests covers a decoded window up to this size. */
  private static final int MAX_UNRESERVED_BYTE_COUNT = 256 << 10;

  private final Caller caller;
  private final WindowSubscriber events;
  private final WindowReader reader;
  private final List<String> keys;
  private final KeySelector keySelector;
  private final List<String> columns;
  private final boolean namesVersions;

  /** With {@code namesVersions}, each window names the version that published it. */
  WindowSender(
      Caller caller,
      WindowSubscriber events,
      WindowReader reader,
      List<String> keys,
      List<String> columns,
      boolean namesVersions) {
    this.caller = caller;
    this.events = events;
    this.reader = reader;
    this.keys = keys;
    keySelector = new KeySelector(keys);
    this.columns = columns;
    this.namesVersions = namesVersions;
  }

  void sendWindow(ResultSource version, ResultBlob blob, long window) throws IOException {
    caller.recheckAccessIfDue();
    ResultBlob.Entry entry = blob.getEntry(window);
    int rowCount = keys.isEmpty() ? entry.rowCount() : Math.min(entry.rowCount(), keys.size());
    long discardedRowCount = Math.max(0, blob.getDecodedRowCount(window) - rowCount);
    long byteCount =
        rowCount * events.getBytesPerRow() + discardedRowCount * columns.size() * Double.BYTES;
    MemoryBudget memory = reader.selectMemory(byteCount);
    var reserved = new AtomicLong(byteCount > MAX_UNRESERVED_BYTE_COUNT ? byteCount : 0);
    if (reserved.get() > 0) {
      memory.acquireBytes(reserved.get(), MemoryBudget.Priority.LIVE);
    }
    // The write can block for long, and needs only the encoded rows.
    LongConsumer shrinkReservation =
        neededByteCount -> {
          if (neededByteCount < reserved.get()) {
            memory.releaseBytes(reserved.getAndSet(neededByteCount) - neededByteCount);
          }
        };
    try {
      events.writeWindow(
          keySelector.selectRows(blob.readWindow(window, columns)),
          entry.contentHash(),
          namesVersions ? version.reference() : null,
          shrinkReservation);
    } finally {
      shrinkReservation.accept(0);
    }
  }

  /** Delivers the windows sent so far, after a heartbeat if {@code isIdle}. */
  void flushEvents(boolean isIdle) throws IOException {
    if (isIdle) {
      events.writeHeartbeat();
    }
    events.flushEvents();
  }

  /** Tells a subscriber that waits for a restoration that it is still served. */
  void sendHeartbeat() {
    try {
      flushEvents(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recheckAccess();
  }

  /** Throws if the subscriber has lost access to the source. */
  void recheckAccess() {
    caller.recheckAccess();
  }
}
