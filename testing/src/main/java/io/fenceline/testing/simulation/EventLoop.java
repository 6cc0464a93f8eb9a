package io.fenceline.testing.simulation;

import io.fenceline.core.Times;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * The simulated time, and the only source of randomness. Everything runs on the caller's thread.
 */
final class EventLoop {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final SplittableRandom random;
  private final Queue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;

  EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  void advanceTime(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Draws uniformly from {@code min} to {@code max}, both included. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Draws nanoseconds log-uniformly, so that each order of magnitude is equally likely. */
  long drawDuration(double minMillis, double maxMillis) {
    return (long)
        (minMillis
            * StrictMath.pow(maxMillis / minMillis, random.nextDouble())
            * Times.MILLISECOND);
  }

  <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
