package io.fenceline.gateway.runs;

import io.fenceline.core.Futures;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces concurrent reads of one value. Thread-safe.
 *
 * <p>Invariant: one read runs at a time, and each caller gets a read that began after its call.
 */
final class SharedRead<T> {
  private final Supplier<T> reader;
  private final Object readLock = new Object();
  private @Nullable Future<T> queuedRead;

  SharedRead(Supplier<T> reader) {
    this.reader = reader;
  }

  synchronized Future<T> startRead() {
    if (queuedRead == null) {
      queuedRead = Futures.startAsync(this::readValue);
    }
    return queuedRead;
  }

  private T readValue() {
    synchronized (readLock) {
      synchronized (this) {
        queuedRead = null;
      }
      return reader.get();
    }
  }
}
