package io.fenceline.transport;

import io.fenceline.core.Times;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Repeats the reading of one connection's frames, on one thread at a time. A quiet connection is
 * read by a virtual thread, which takes little memory. A busy one moves to a platform thread, which
 * the kernel wakes directly instead of through the JDK's pollers and scheduler.
 */
final class ReaderLoop {
  private static final Semaphore PLATFORM_THREAD_PERMITS = new Semaphore(128);
  private static final long RATE_INTERVAL_NANOS = 500 * Times.MILLISECOND;
  private static final long MIN_BUSY_FRAMES_PER_SECOND = 10;
  private static final long MAX_QUIET_FRAMES_PER_SECOND = 1;

  /** Reads and handles one frame. */
  interface FrameSource {
    void readFrame() throws IOException;
  }

  /** Completes the handshake. */
  interface Opener {
    FrameSource openSource() throws IOException;
  }

  private final String threadName;
  private final Consumer<String> stopListener;
  private FrameSource source;

  private ReaderLoop(String threadName, Opener opener, Consumer<String> stopListener) {
    this.threadName = threadName;
    this.stopListener = stopListener;
    source = () -> source = opener.openSource();
  }

  /** Reads until the source throws, and then calls {@code stopListener} once with the reason. */
  static void start(String threadName, Opener opener, Consumer<String> stopListener) {
    new ReaderLoop(threadName, opener, stopListener).startThread(false);
  }

  private void startThread(boolean isPlatformThread) {
    Thread.Builder builder = isPlatformThread ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
    builder.name(threadName).start(() -> readFrames(isPlatformThread));
  }

  private void readFrames(boolean isPlatformThread) {
    try {
      boolean isMoveDue = false;
      while (!isMoveDue) {
        long framesPerSecond = readForInterval();
        isMoveDue =
            isPlatformThread
                ? framesPerSecond < MAX_QUIET_FRAMES_PER_SECOND
                : framesPerSecond >= MIN_BUSY_FRAMES_PER_SECOND
                    && PLATFORM_THREAD_PERMITS.tryAcquire();
      }
      startThread(!isPlatformThread);
    } catch (IOException | RuntimeException e) {
      stopListener.accept(e.toString());
    } catch (Error e) {
      stopListener.accept(e.toString());
      throw e;
    } finally {
      PLATFORM_THREAD_PERMITS.release(isPlatformThread ? 1 : 0);
    }
  }

  /** Returns the frames a second during the interval. */
  private long readForInterval() throws IOException {
    long startNanos = System.nanoTime();
    for (long frameCount = 1; ; frameCount++) {
      source.readFrame();
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos >= RATE_INTERVAL_NANOS) {
        return frameCount * Times.SECOND / elapsedNanos;
      }
    }
  }
}
