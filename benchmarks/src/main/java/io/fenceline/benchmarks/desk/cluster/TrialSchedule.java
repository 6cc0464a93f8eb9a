package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options on which all hosts of a trial must agree. */
public final class TrialSchedule {
  /** {@code ALL} adds the loss of a gate leader and a store to the faults of workers. */
  public enum Faults {
    NONE,
    WORKERS,
    ALL
  }

  @Option(names = "--seconds", description = "The length of the measurement.")
  private int durationSeconds = 180;

  @Option(names = "--warm-up", description = "Seconds of load before it, without faults or sweeps.")
  private int warmUpSeconds = 60;

  @Option(names = "--faults", description = "${COMPLETION-CANDIDATES}.")
  private Faults faults = Faults.ALL;

  @Option(
      names = "--host-faults",
      split = ",",
      description =
          "Faults of whole hosts, which need DeskHost on each: any of ${COMPLETION-CANDIDATES}. CUT_OFF needs root, and DESTROY deletes that host's data.")
  private Set<HostFault> hostFaults = EnumSet.noneOf(HostFault.class);

  @Option(names = "--start-time", description = "When the warm-up starts. Default: at once.")
  private @Nullable String startTime;

  public int getDurationSeconds() {
    return durationSeconds;
  }

  public int getWarmUpSeconds() {
    return warmUpSeconds;
  }

  public Faults getFaults() {
    return faults;
  }

  Set<HostFault> getHostFaults() {
    return hostFaults;
  }

  public TrialClock startClock() {
    long now = TimeSource.SYSTEM.getWallNanos();
    long start =
        startTime == null ? Math.ceilDiv(now, Times.SECOND) * Times.SECOND : Times.parse(startTime);
    if (start < now) {
      throw new IllegalArgumentException("--start-time=%s has passed".formatted(startTime));
    }
    return new TrialClock(start + warmUpSeconds * Times.SECOND);
  }
}
