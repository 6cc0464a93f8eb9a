package io.fenceline.gateway.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Sends buffers on another thread, while its caller fills the next ones. Not thread-safe. */
final class BackgroundWriter implements AutoCloseable {
  private final WritableByteChannel output;
  private CompletableFuture<@Nullable Void> write = CompletableFuture.completedFuture(null);

  BackgroundWriter(WritableByteChannel output) {
    this.output = output;
  }

  /** Waits for the previous write. {@code parts} must not change until the next call returns. */
  void startWrite(List<ByteBuffer> parts) throws IOException {
    awaitWrite();
    write =
        CompletableFuture.runAsync(
            () -> {
              try {
                writeParts(parts);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            Thread::startVirtualThread);
  }

  /** Returns once {@code parts} and all earlier ones are written. */
  void finishWrites(List<ByteBuffer> parts) throws IOException {
    awaitWrite();
    writeParts(parts);
  }

  /** Waits for the write in progress. Its failure has been thrown, or follows another. */
  @Override
  public void close() {
    write.exceptionally(_ -> null).join();
  }

  private void writeParts(List<ByteBuffer> parts) throws IOException {
    for (ByteBuffer part : parts) {
      output.write(part);
    }
  }

  private void awaitWrite() throws IOException {
    try {
      write.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }
}
