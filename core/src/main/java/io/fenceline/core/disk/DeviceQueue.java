package io.fenceline.core.disk;

import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.io.Closeable;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps a device's queue short, because an fsync waits three or four times for all bytes ahead of
 * it. Requests start in order of urgency and then of their blobs' arrival, in all processes of a
 * {@link DeviceTable}. See docs/formats/store.md.
 *
 * <p>Invariant: however many threads wait and however slow the device is, a request starts beyond
 * its limit only while its process has no other of that urgency in flight. Thread-safe.
 */
final class DeviceQueue {
  /** A smaller live request costs the device little more than a log's, and never waits. */
  private static final int MIN_PACED_LIVE_BYTE_COUNT = 128 << 10;

  /** The window is what the device completes in this time. */
  private static final double WINDOW_NANOS = 2.0 * Times.MILLISECOND;

  /** Admits two pieces, so that the device stays busy while a thread prepares its next one. */
  private static final long MIN_WINDOW_BYTE_COUNT = 3L * PacedDisk.PIECE_BYTE_COUNT / 2;

  private static final long MAX_WINDOW_BYTE_COUNT = 6L * PacedDisk.PIECE_BYTE_COUNT;
  private static final double SAMPLE_WEIGHT = 0.125;

  /** No process can wake another, so the first waiting thread of each polls. */
  private static final long POLL_INTERVAL_NANOS = Times.MILLISECOND / 4;

  /** One request, from its wait until its end. */
  final class Request implements Closeable {
    private final Urgency urgency;
    private final long byteCount;
    private final long rank;
    private final long sequence = nextSequence++;
    private final long arrivalNanos = clock.getAsLong();
    private final Thread thread = Thread.currentThread();
    private long startNanos;
    private long earlierByteCount;

    private Request(Urgency urgency, long byteCount, long blobArrivalNanos) {
      this.urgency = urgency;
      this.byteCount = byteCount;
      rank = ((long) urgency.compareTo(Urgency.LIVE) << 60) + (blobArrivalNanos >> 4);
    }

    /** Call it at the end of a transfer that has reached the device, to adapt the window. */
    void recordTransfer() {
      if (byteCount >= PacedDisk.PIECE_BYTE_COUNT / 2) {
        addSample((double) (clock.getAsLong() - startNanos) / (earlierByteCount + byteCount));
      }
    }

    @Override
    public void close() {
      finishRequest(this);
    }
  }

  private final class UrgencyState {
    int inFlightCount;
    long lastFinishNanos = progressNanos;
  }

  private final DeviceTable table;
  private final LongSupplier clock;
  private final NavigableSet<Request> waiters =
      new TreeSet<>(
          Comparator.<Request>comparingLong(request -> request.rank)
              .thenComparingLong(request -> request.sequence));
  private final Map<Urgency, UrgencyState> states = new EnumMap<>(Urgency.class);
  private long nextSequence;
  private long inFlightByteCount;
  private long progressNanos;
  private double nanosPerByte = WINDOW_NANOS / MIN_WINDOW_BYTE_COUNT;

  /** {@code clock} is the host's monotonic clock. */
  DeviceQueue(DeviceTable table, LongSupplier clock) {
    this.table = table;
    this.clock = clock;
    progressNanos = clock.getAsLong();
  }

  /** Waits for the turn of one request, which ends when the result is closed. */
  Request startRequest(Urgency urgency, long byteCount, long blobArrivalNanos) {
    Request request = addRequest(urgency, byteCount, blobArrivalNanos);
    if (!tryStart(request)) {
      boolean isInterrupted = false;
      try (var _ = Trace.enterPhase(Phase.THROTTLE)) {
        do {
          LockSupport.parkNanos(
              isFirst(request) ? POLL_INTERVAL_NANOS : getTimeoutNanos(urgency) / 2);
          isInterrupted |= Thread.interrupted();
        } while (!tryStart(request));
      }
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
    return request;
  }

  synchronized Request addRequest(Urgency urgency, long byteCount, long blobArrivalNanos) {
    var request = new Request(urgency, byteCount, blobArrivalNanos);
    waiters.add(request);
    return request;
  }

  synchronized boolean tryStart(Request request) {
    long nowNanos = clock.getAsLong();
    DeviceTable.Load others = table.readLoad(request.rank, nowNanos);
    long earlierByteCount = inFlightByteCount + others.inFlightByteCount();
    long reservedByteCount = (long) others.earlierWaiterCount() * PacedDisk.PIECE_BYTE_COUNT;
    boolean canStart =
        (request.urgency == Urgency.LIVE && request.byteCount < MIN_PACED_LIVE_BYTE_COUNT)
            || (isFirst(request)
                && earlierByteCount + reservedByteCount < getLimit(request.urgency))
            || isOverdue(request, nowNanos);
    if (canStart) {
      waiters.remove(request);
      request.startNanos = nowNanos;
      request.earlierByteCount = earlierByteCount;
      getState(request.urgency).inFlightCount++;
      addBytesInFlight(request.byteCount, nowNanos);
    } else {
      publishLoad(nowNanos);
    }
    return canStart;
  }

  private synchronized void finishRequest(Request request) {
    long nowNanos = clock.getAsLong();
    getState(request.urgency).inFlightCount--;
    getState(request.urgency).lastFinishNanos = nowNanos;
    addBytesInFlight(-request.byteCount, nowNanos);
  }

  private void addBytesInFlight(long byteCount, long nowNanos) {
    inFlightByteCount += byteCount;
    progressNanos = nowNanos;
    publishLoad(nowNanos);
    if (!waiters.isEmpty()) {
      LockSupport.unpark(waiters.first().thread);
    }
  }

  private void publishLoad(long nowNanos) {
    long rank = waiters.isEmpty() ? DeviceTable.NO_WAITER : waiters.first().rank;
    table.publishLoad(inFlightByteCount, progressNanos, rank, nowNanos);
  }

  private synchronized boolean isFirst(Request request) {
    return waiters.first().equals(request);
  }

  private synchronized void addSample(double sampleNanosPerByte) {
    // One thread that has waited for a core must not close the window for long.
    double limitedSample = Math.min(sampleNanosPerByte, 2 * WINDOW_NANOS / MIN_WINDOW_BYTE_COUNT);
    nanosPerByte += SAMPLE_WEIGHT * (limitedSample - nanosPerByte);
  }

  /** Returns the bytes in flight below which a request starts. */
  private long getLimit(Urgency urgency) {
    long window =
        Math.clamp(
            (long) (WINDOW_NANOS / nanosPerByte), MIN_WINDOW_BYTE_COUNT, MAX_WINDOW_BYTE_COUNT);
    return switch (urgency) {
      case LIVE -> window + MIN_WINDOW_BYTE_COUNT;
      case SHORT -> window;
      case LONG, BACKGROUND -> Math.max(MIN_WINDOW_BYTE_COUNT, window * 2 / 3);
    };
  }

  /** No urgency starves: each process gets one of its requests in each timeout. */
  private boolean isOverdue(Request request, long nowNanos) {
    UrgencyState state = getState(request.urgency);
    long timeoutNanos = getTimeoutNanos(request.urgency);
    Request previous = waiters.lower(request);
    return state.inFlightCount == 0
        && nowNanos - request.arrivalNanos >= timeoutNanos
        && nowNanos - state.lastFinishNanos >= timeoutNanos
        && (previous == null || previous.urgency != request.urgency);
  }

  static long getTimeoutNanos(Urgency urgency) {
    return switch (urgency) {
      case LIVE, SHORT -> 50 * Times.MILLISECOND;
      case LONG -> 100 * Times.MILLISECOND;
      case BACKGROUND -> 200 * Times.MILLISECOND;
    };
  }

  private UrgencyState getState(Urgency urgency) {
    return states.computeIfAbsent(urgency, _ -> new UrgencyState());
  }
}
