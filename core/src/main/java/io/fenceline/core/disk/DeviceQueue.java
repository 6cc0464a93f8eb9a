package io.fenceline.core.disk;

import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Keeps a device's queue short, because an fsync waits for all requests ahead of it. The less
 * urgent a request is, the shorter the queue must be before it starts.
 *
 * <p>The length is the kernel's own count, so all processes of a host follow one order, and one
 * that is paused or killed holds nothing that others wait for. Where the kernel gives no count,
 * only this instance's requests are ordered. Thread-safe.
 */
final class DeviceQueue {
  private static final long POLL_INTERVAL_NANOS = Times.MILLISECOND / 3;

  /** A request starts when fewer than {@code requestCount} are in flight, or at its timeout. */
  private record Limit(int requestCount, long timeoutNanos) {
    static Limit of(Urgency urgency) {
      return switch (urgency) {
        case LIVE -> new Limit(Integer.MAX_VALUE, 0);
        case SHORT -> new Limit(8, 5 * Times.MILLISECOND);
        case LONG -> new Limit(3, 20 * Times.MILLISECOND);
        case BACKGROUND -> new Limit(2, 40 * Times.MILLISECOND);
      };
    }
  }

  private final IntSupplier deviceRequestCount;
  private final AtomicInteger ownRequestCount = new AtomicInteger();

  DeviceQueue(IntSupplier deviceRequestCount) {
    this.deviceRequestCount = deviceRequestCount;
  }

  static DeviceQueue forDirectory(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    // Linux's encoding of a device number, as in major(3) and minor(3).
    long major = (device >> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
    Path counts = Path.of("/sys/dev/block/%d:%d/inflight".formatted(major, minor));
    return new DeviceQueue(Files.isReadable(counts) ? () -> readRequestCount(counts) : () -> 0);
  }

  /** Waits for the turn of one request, which ends when the result is closed. */
  Closeable startRequest(Urgency urgency) {
    Limit limit = Limit.of(urgency);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < limit.timeoutNanos()
        && Math.max(ownRequestCount.get(), deviceRequestCount.getAsInt()) >= limit.requestCount()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    ownRequestCount.incrementAndGet();
    return ownRequestCount::decrementAndGet;
  }

  /** The file has the numbers of reads and of writes. A failure only costs the ordering. */
  private static int readRequestCount(Path counts) {
    try {
      return Arrays.stream(Files.readString(counts).split(" "))
          .filter(field -> !field.isBlank())
          .mapToInt(field -> Integer.parseInt(field.strip()))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
