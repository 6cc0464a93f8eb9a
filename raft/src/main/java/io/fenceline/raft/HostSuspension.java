package io.fenceline.raft;

import io.fenceline.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a host's suspension from a step of its wall clock. */
final class HostSuspension {
  /** Starts with the seconds since boot, which include suspensions, unlike the monotonic clock. */
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  private HostSuspension() {}

  /** Returns the time that the host has been suspended, from an arbitrary origin. */
  static long measureSuspendedNanos() {
    try {
      String text = Files.readString(UPTIME_FILE);
      double uptimeSeconds = Double.parseDouble(text.substring(0, text.indexOf(' ')));
      return (long) (uptimeSeconds * Times.SECOND) - System.nanoTime();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
