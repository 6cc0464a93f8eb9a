package io.fenceline.client.http;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds writes to a connection. {@link HttpURLConnection} has no write timeout, so a paused
 * gateway would block a body that is larger than the socket's buffers for ever.
 */
record WriteWatchdog(HttpURLConnection connection, Duration timeout) {
  /** A running timer, which closing cancels. Closing throws if it has expired. */
  interface Timer extends AutoCloseable {
    @Override
    void close() throws IOException;
  }

  /** Disconnects after the timeout, which fails the blocked call. */
  Timer startTimer() {
    var timer =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
    timer.thenAccept(hasExpired -> {
      if (hasExpired) {
        Thread.startVirtualThread(connection::disconnect);
      }
    });
    return () -> {
      if (!timer.complete(false)) {
        throw new SocketTimeoutException("Write timed out");
      }
    };
  }

  /** Returns a stream that applies the timeout to each write. */
  OutputStream guardStream(OutputStream output) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try (Timer _ = startTimer()) {
          output.write(bytes, offset, length);
        }
      }
    };
  }
}
