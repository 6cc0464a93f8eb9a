package io.fenceline.core.disk;

import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's queue short, because an fsync waits several times for all requests ahead of it.
 * The less urgent a request is, the shorter the queue must be before it starts.
 *
 * <p>The length is the kernel's own count, so all processes of a host follow one order, and one
 * that is paused or killed holds nothing that others wait for. Where the kernel gives no count,
 * only this instance's requests are ordered.
 *
 * <p>A short run's copies keep all of a host's stores busy at once. So each also holds its less
 * urgent requests back entirely while it has short ones, for up to {@link #MAX_PREEMPTION_NANOS}
 * without a break.
 *
 * <p>Invariant: however many threads wait and however slow the device is, a request starts beyond
 * its limit only while its process has no other of that urgency in flight. Thread-safe.
 */
final class DeviceQueue {
  static final long MAX_PREEMPTION_NANOS = 500 * Times.MILLISECOND;
  private static final long POLL_INTERVAL_NANOS = Times.MILLISECOND / 2;

  /** A longer time between two short requests is a break. */
  private static final long MAX_GAP_NANOS = 3 * Times.MILLISECOND;

  /**
   * The requests of one urgency. The first starts when fewer than {@code maxRequestCount} are in
   * flight, or once it has waited for {@code timeoutNanos} without one of its urgency in flight.
   */
  private static final class UrgencyQueue {
    final int maxRequestCount;
    final long timeoutNanos;
    final ReentrantLock headLock = new ReentrantLock(true);
    final AtomicInteger requestCount = new AtomicInteger();
    volatile @Nullable Thread headThread;

    UrgencyQueue(int maxRequestCount, long timeoutMillis) {
      this.maxRequestCount = maxRequestCount;
      timeoutNanos = timeoutMillis * Times.MILLISECOND;
    }
  }

  /**
   * A live request never waits. A process can always have one short or long request, because the
   * logs' small requests alone often fill a slow device's limit.
   */
  private final Map<Urgency, UrgencyQueue> queues =
      new EnumMap<>(
          Map.of(
              Urgency.LIVE, new UrgencyQueue(Integer.MAX_VALUE, 0),
              Urgency.SHORT, new UrgencyQueue(4, 0),
              Urgency.LONG, new UrgencyQueue(3, 0),
              Urgency.BACKGROUND, new UrgencyQueue(2, 60)));

  private final IntSupplier deviceRequestCount;

  // The present period of short requests. A race only shifts it.
  private final AtomicInteger shortRequestCount = new AtomicInteger();
  private volatile long shortStartNanos;
  private volatile long shortEndNanos = System.nanoTime() - MAX_GAP_NANOS;

  DeviceQueue(IntSupplier deviceRequestCount) {
    this.deviceRequestCount = deviceRequestCount;
  }

  static DeviceQueue forDirectory(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    // Linux's encoding of a device number, as in major(3) and minor(3).
    long major = (device >> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
    Path counts = Path.of("/sys/dev/block/%d:%d/inflight".formatted(major, minor));
    if (!Files.isReadable(counts)) {
      return new DeviceQueue(() -> 0);
    }
    // The collector closes it. Unlike a channel, it survives the interrupt of a reader.
    var file = new RandomAccessFile(counts.toFile(), "r");
    return new DeviceQueue(() -> readRequestCount(file));
  }

  /** Waits for the turn of one request, which ends when the result is closed. */
  Closeable startRequest(Urgency urgency) {
    UrgencyQueue queue = Objects.requireNonNull(queues.get(urgency));
    if (urgency == Urgency.SHORT) {
      shortStartNanos = hasShortRequests() ? shortStartNanos : System.nanoTime();
      shortRequestCount.incrementAndGet();
    }
    if (urgency == Urgency.LIVE) {
      queue.requestCount.incrementAndGet();
    } else {
      try (var _ = Trace.enterPhase(Phase.THROTTLE)) {
        awaitTurn(queue, urgency != Urgency.SHORT);
      }
    }
    return () -> {
      if (urgency == Urgency.SHORT) {
        shortEndNanos = System.nanoTime();
        shortRequestCount.decrementAndGet();
      }
      queue.requestCount.decrementAndGet();
      LockSupport.unpark(findFirstThread());
    };
  }

  private void awaitTurn(UrgencyQueue queue, boolean isPreemptible) {
    queue.headLock.lock();
    try {
      queue.headThread = Thread.currentThread();
      long startNanos = System.nanoTime();
      while (true) {
        boolean isIdle = queue.requestCount.get() == 0;
        startNanos = isIdle ? startNanos : System.nanoTime();
        if (isPreemptible
            && hasShortRequests()
            && System.nanoTime() - shortStartNanos < MAX_PREEMPTION_NANOS) {
          LockSupport.parkNanos(MAX_GAP_NANOS);
        } else if ((isIdle && System.nanoTime() - startNanos >= queue.timeoutNanos)
            || hasTurn(queue)) {
          break;
        } else {
          LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
      }
      queue.requestCount.incrementAndGet();
    } finally {
      queue.headThread = null;
      queue.headLock.unlock();
    }
  }

  private boolean hasShortRequests() {
    return shortRequestCount.get() > 0 || System.nanoTime() - shortEndNanos < MAX_GAP_NANOS;
  }

  private boolean hasTurn(UrgencyQueue queue) {
    int ownRequestCount = 0;
    for (UrgencyQueue other : queues.values()) {
      ownRequestCount += other.requestCount.get();
    }
    return Thread.currentThread().equals(findFirstThread())
        && ownRequestCount < queue.maxRequestCount
        && deviceRequestCount.getAsInt() < queue.maxRequestCount;
  }

  /** Returns the most urgent waiting thread. */
  private @Nullable Thread findFirstThread() {
    for (UrgencyQueue queue : queues.values()) {
      Thread thread = queue.headThread;
      if (thread != null) {
        return thread;
      }
    }
    return null;
  }

  /** The file has the numbers of reads and of writes. A failure only costs the ordering. */
  private static int readRequestCount(RandomAccessFile file) {
    byte[] text = new byte[32];
    int length;
    try {
      synchronized (file) {
        file.seek(0);
        length = file.read(text);
      }
    } catch (IOException _) {
      return 0;
    }
    int requestCount = 0;
    for (int index = 0, number = 0; index < length; index++) {
      boolean isDigit = Character.isDigit(text[index]);
      requestCount += isDigit ? 0 : number;
      number = isDigit ? 10 * number + text[index] - '0' : 0;
    }
    return requestCount;
  }
}
