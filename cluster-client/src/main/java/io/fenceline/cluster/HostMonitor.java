package io.fenceline.cluster;

import io.fenceline.core.Times;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Decides whether a hypervisor has recently taken much of this host's CPU time. Thread-safe. */
public final class HostMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = Times.SECOND;
  private static final double AVERAGING_NANOS = 4 * Times.SECOND;

  // The two differ, so that the host's blocks do not change their owner with every sample.
  private static final double MIN_SLOW_STOLEN_FRACTION = 0.25;
  private static final double MAX_NORMAL_STOLEN_FRACTION = 0.1;

  private final Supplier<Optional<CpuMeter.Usage>> usage;
  private final LongSupplier clock;
  private long sampleNanos;
  private double stolenFraction;
  private boolean isHostSlow;

  HostMonitor(Supplier<Optional<CpuMeter.Usage>> usage, LongSupplier clock) {
    this.usage = usage;
    this.clock = clock;
    sampleNanos = clock.getAsLong();
  }

  /** The node's heartbeats read the gauge, which keeps the samples recent. */
  public static HostMonitor register(NodeMetrics metrics) {
    var monitor = new HostMonitor(new CpuMeter(Integer.MAX_VALUE)::measureUsage, System::nanoTime);
    metrics.registerGauge(NodeContext.SLOW_HOST_METRIC, () -> monitor.isHostSlow() ? 1 : 0);
    return monitor;
  }

  public synchronized boolean isHostSlow() {
    long elapsedNanos = clock.getAsLong() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos += elapsedNanos;
      double sample = usage.get().map(CpuMeter.Usage::stolenFraction).orElse(0.0);
      stolenFraction += Math.min(1, elapsedNanos / AVERAGING_NANOS) * (sample - stolenFraction);
      isHostSlow =
          stolenFraction > (isHostSlow ? MAX_NORMAL_STOLEN_FRACTION : MIN_SLOW_STOLEN_FRACTION);
    }
    return isHostSlow;
  }
}
