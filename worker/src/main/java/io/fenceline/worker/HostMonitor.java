package io.fenceline.worker;

import io.fenceline.worker.task.CpuMeter;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Decides whether a hypervisor has recently taken much of this host's CPU time. Thread-safe. */
final class HostMonitor {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final double SAMPLE_WEIGHT = 0.25;

  // The two differ, so that the host's blocks do not change their owner with every sample.
  private static final double MIN_SLOW_STOLEN_FRACTION = 0.25;
  private static final double MAX_NORMAL_STOLEN_FRACTION = 0.1;

  private final Supplier<Optional<CpuMeter.Usage>> usage;
  private double stolenFraction;
  private volatile boolean isHostSlow;

  HostMonitor(Supplier<Optional<CpuMeter.Usage>> usage) {
    this.usage = usage;
  }

  synchronized void takeSample() {
    double sample = usage.get().map(CpuMeter.Usage::stolenFraction).orElse(0.0);
    stolenFraction += SAMPLE_WEIGHT * (sample - stolenFraction);
    isHostSlow =
        stolenFraction > (isHostSlow ? MAX_NORMAL_STOLEN_FRACTION : MIN_SLOW_STOLEN_FRACTION);
  }

  boolean isHostSlow() {
    return isHostSlow;
  }
}
