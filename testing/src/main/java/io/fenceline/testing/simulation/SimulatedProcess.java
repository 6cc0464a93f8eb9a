package io.fenceline.testing.simulation;

import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.List;

/**
 * A process that can crash, pause or be cut off. A crash cancels everything that it has scheduled.
 */
final class SimulatedProcess implements TimeSource {
  static final long START_WALL_NANOS = 1_800_000_000 * Times.SECOND;

  final NodeId nodeId;
  final EventLoop loop;
  private final List<Runnable> startActions = new ArrayList<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private boolean isUp;
  private long incarnation;
  private long startNanos;
  private long pausedUntilNanos;
  private long isolatedUntilNanos;
  private long wallOffsetNanos;

  SimulatedProcess(String name, EventLoop loop) {
    nodeId = new NodeId(name);
    this.loop = loop;
    loop.schedule(0, this::startProcess);
  }

  @Override
  public long getWallNanos() {
    return START_WALL_NANOS + loop.getNowNanos() + wallOffsetNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getNowNanos() - startNanos;
  }

  long getIncarnation() {
    return incarnation;
  }

  boolean isUp() {
    return isUp;
  }

  boolean isIsolated() {
    return loop.getNowNanos() < isolatedUntilNanos;
  }

  boolean isHealthy() {
    return isUp && !isIsolated() && loop.getNowNanos() >= pausedUntilNanos;
  }

  /** Runs {@code action} at each start. It must reset all state that a crash loses. */
  void onStart(Runnable action) {
    startActions.add(action);
  }

  /** Runs {@code listener} at the next crash only. */
  void onCrash(Runnable listener) {
    crashListeners.add(listener);
  }

  void schedule(long delayNanos, Runnable action) {
    scheduleFor(incarnation, delayNanos, action);
  }

  /** Runs {@code action} after the delay and any pause, unless that incarnation has crashed. */
  void scheduleFor(long expectedIncarnation, long delayNanos, Runnable action) {
    loop.schedule(
        delayNanos,
        () -> {
          if (!isUp || incarnation != expectedIncarnation) {
            return;
          }
          long pauseNanos = pausedUntilNanos - loop.getNowNanos();
          if (pauseNanos > 0) {
            schedule(pauseNanos + loop.drawDuration(0.01, 10), action);
          } else {
            action.run();
          }
        });
  }

  void scheduleRepeatedly(long intervalNanos, Runnable action) {
    schedule(
        intervalNanos,
        () -> {
          action.run();
          scheduleRepeatedly(intervalNanos, action);
        });
  }

  void crashFor(long durationNanos) {
    if (isUp) {
      isUp = false;
      crashListeners.forEach(Runnable::run);
      crashListeners.clear();
      loop.schedule(durationNanos, this::startProcess);
    }
  }

  void pauseFor(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, loop.getNowNanos() + durationNanos);
  }

  void isolateFor(long durationNanos) {
    isolatedUntilNanos = loop.getNowNanos() + durationNanos;
  }

  void setWallOffset(long offsetNanos) {
    wallOffsetNanos = offsetNanos;
  }

  private void startProcess() {
    isUp = true;
    incarnation++;
    startNanos = loop.getNowNanos();
    startActions.forEach(Runnable::run);
  }
}
