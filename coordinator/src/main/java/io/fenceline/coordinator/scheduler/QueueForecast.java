package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Estimates how long the windows that wait for a slot need, if no further run arrives. Users share
 * the cores equally, so while one gets some CPU time, each other gets as much, or all that it
 * needs.
 */
final class QueueForecast {
  /** About the CPU time of the task that each other user gets before a run's first one. */
  private static final double TURN_NANOS = 500e6;

  private final Map<Burst, Double> nanosByBurst = new HashMap<>();

  /** For each burst that was asked about, the queued CPU time before each of its runs. */
  private final Map<Burst, Map<RunDemand, Double>> aheadNanosByBurst = new HashMap<>();

  /** The owners' queued CPU times in ascending order, and the sums of those before each index. */
  private final double[] ownerNanos;

  private final double[] prefixSums;
  private final int coreCount;

  QueueForecast(Collection<RunOwner> owners, int coreCount) {
    this.coreCount = Math.max(1, coreCount);
    owners.stream()
        .flatMap(owner -> owner.bursts.stream())
        .forEach(burst ->
            nanosByBurst.put(
                burst, burst.runs.stream().mapToDouble(RunDemand::getQueuedNanos).sum()));
    ownerNanos =
        owners.stream().mapToDouble(owner -> streamBurstNanos(owner).sum()).sorted().toArray();
    prefixSums = new double[ownerNanos.length + 1];
    for (int index = 0; index < ownerNanos.length; index++) {
      prefixSums[index + 1] = prefixSums[index] + ownerNanos[index];
    }
  }

  /** Returns the CPU time of all waiting windows. */
  double getQueuedNanos() {
    return prefixSums[ownerNanos.length];
  }

  /**
   * Returns the time that the runs of {@code owner} need. The largest burst is left out, because
   * one sweep or large run does not delay its owner's next run.
   */
  long estimateQueueSeconds(RunOwner owner) {
    DoubleSummaryStatistics bursts = streamBurstNanos(owner).summaryStatistics();
    return bursts.getCount() < 2 ? 0 : estimateSeconds(bursts.getSum() - bursts.getMax());
  }

  /**
   * Returns the time until {@code run} gets a slot. Its owner's bursts share their slots equally.
   */
  long estimateStartSeconds(RunDemand run) {
    double aheadNanos =
        aheadNanosByBurst
            .computeIfAbsent(run.burst, QueueForecast::sumEarlierRuns)
            .getOrDefault(run, nanosByBurst.getOrDefault(run.burst, 0.0));
    double turnNanos = aheadNanos + Math.min(run.getQueuedNanos(), TURN_NANOS);
    return estimateSeconds(
        streamBurstNanos(run.burst.owner).map(nanos -> Math.min(nanos, turnNanos)).sum());
  }

  private static Map<RunDemand, Double> sumEarlierRuns(Burst burst) {
    // The sort is stable, and the runs are in the order of their arrival.
    List<RunDemand> runs = new ArrayList<>(burst.runs);
    runs.sort(Comparator.comparingDouble(RunDemand::getVirtualFinishNanos));
    Map<RunDemand, Double> aheadNanosByRun = new HashMap<>();
    double aheadNanos = 0;
    for (RunDemand run : runs) {
      aheadNanosByRun.put(run, aheadNanos);
      aheadNanos += run.getQueuedNanos();
    }
    return aheadNanosByRun;
  }

  /** Returns the time in which one owner gets {@code workNanos} of CPU time. */
  private long estimateSeconds(double workNanos) {
    int position = Arrays.binarySearch(ownerNanos, workNanos);
    int smallerCount = position < 0 ? -position - 1 : position;
    double totalNanos = prefixSums[smallerCount] + (ownerNanos.length - smallerCount) * workNanos;
    return Math.round(totalNanos / coreCount / Times.SECOND);
  }

  private DoubleStream streamBurstNanos(RunOwner owner) {
    return owner.bursts.stream().mapToDouble(burst -> nanosByBurst.getOrDefault(burst, 0.0));
  }
}
