package io.fenceline.testing.faults.history;

import io.fenceline.core.Codec;
import io.fenceline.core.TimeSource;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends events to a file as JSON lines, and is the clock of their spans. Thread-safe. */
public final class HistoryWriter implements Closeable {
  private final long clockOffset = TimeSource.SYSTEM.getWallNanos() - System.nanoTime();
  private final BufferedWriter output;

  public HistoryWriter(Path file) throws IOException {
    output = Files.newBufferedWriter(file);
  }

  /** Returns a time that is near the wall clock's and never decreases. */
  public long getTime() {
    return clockOffset + System.nanoTime();
  }

  public synchronized <E extends Event> E writeEvent(E event) {
    try {
      output.append(Codec.toJson(event)).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return event;
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
