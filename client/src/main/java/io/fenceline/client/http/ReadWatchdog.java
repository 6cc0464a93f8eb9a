package io.fenceline.client.http;

import io.fenceline.core.Futures;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/** Ends a long wait for a gateway that has stopped answering pings. */
record ReadWatchdog(Duration pingInterval, BooleanSupplier isPingUnanswered) {

  /** Runs {@code read} on a virtual thread, whose interruption closes the socket that blocks it. */
  <T> T runRead(Callable<T> read) throws IOException {
    var task = new FutureTask<>(read);
    Thread.startVirtualThread(task);
    Thread pings = Thread.startVirtualThread(() -> cancelWhenSilent(task));
    try {
      return task.get();
    } catch (CancellationException e) {
      throw new SocketTimeoutException("Ping timed out");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    } finally {
      task.cancel(true);
      pings.interrupt();
    }
  }

  InputStream guardStream(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        return input.available() > 0 ? input.read() : runRead(input::read);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return input.available() > 0
            ? input.read(bytes, offset, length)
            : runRead(() -> input.read(bytes, offset, length));
      }
    };
  }

  private void cancelWhenSilent(FutureTask<?> task) {
    try {
      do {
        Thread.sleep(pingInterval);
      } while (!isPingUnanswered.getAsBoolean());
      task.cancel(true);
    } catch (InterruptedException _) {
      // The read has ended.
    }
  }
}
