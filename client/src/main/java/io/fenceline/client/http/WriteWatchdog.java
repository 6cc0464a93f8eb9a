package io.fenceline.client.http;

import io.fenceline.core.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Bounds writes to a connection. {@link HttpURLConnection} has no write timeout, so a paused
 * gateway would block a body that is larger than the socket's buffers for ever.
 */
record WriteWatchdog(HttpURLConnection connection, Duration timeout) {
  private static final int SLICE_BYTE_COUNT = 256 << 10;

  /** A call that can block until the peer reads. */
  interface BlockingWrite {
    void run() throws IOException;
  }

  /**
   * Runs {@code write} on a virtual thread, whose interruption closes the socket that blocks it.
   * Disconnecting would not fail the write, because closing a TLS socket waits for its writer.
   */
  void runWrite(BlockingWrite write) throws IOException {
    var task =
        new FutureTask<Boolean>(() -> {
          write.run();
          return true;
        });
    Thread.startVirtualThread(task);
    try {
      task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException("Write timed out");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    } finally {
      task.cancel(true);
    }
  }

  /** Disconnects without waiting, because closing a TLS socket writes to it. */
  void abortConnection() {
    Thread.startVirtualThread(connection::disconnect);
  }

  /** Returns a stream that applies the timeout to each slice of a write. */
  OutputStream guardStream(OutputStream output) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int index = 0; index < length; index += SLICE_BYTE_COUNT) {
          int sliceOffset = offset + index;
          int sliceLength = Math.min(SLICE_BYTE_COUNT, length - index);
          runWrite(() -> output.write(bytes, sliceOffset, sliceLength));
        }
      }
    };
  }
}
