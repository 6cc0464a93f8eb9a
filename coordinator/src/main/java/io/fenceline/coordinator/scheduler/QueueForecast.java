package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunGroup;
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

  /** The queued CPU time of each owner, apart from the largest sweep or burst. */
  private final Map<RunOwner, Double> furtherNanosByOwner = new HashMap<>();

  /** For each burst that was asked about, the queued CPU time before each of its runs. */
  private final Map<Burst, Map<RunDemand, Double>> aheadNanosByBurst = new HashMap<>();

  /** The owners' queued CPU times in ascending order, and the sums of those before each index. */
  private final double[] ownerNanos;

  private final double[] prefixSums;
  private final int coreCount;

  QueueForecast(Collection<RunOwner> owners, int coreCount) {
    this.coreCount = Math.max(1, coreCount);
    owners.forEach(this::addOwner);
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
   * Returns the time that the runs of {@code owner} need. The largest sweep or burst is left out,
   * because one sweep or large run does not delay its owner's next run.
   */
  long estimateQueueSeconds(RunOwner owner) {
    return estimateSeconds(furtherNanosByOwner.getOrDefault(owner, 0.0));
  }

  /**
   * Returns the time until {@code run} gets a slot. Its owner's bursts share their slots equally.
   */
  long estimateStartSeconds(RunDemand run) {
    double aheadNanos =
        aheadNanosByBurst
            .computeIfAbsent(run.burst, QueueForecast::sumEarlierRuns)
            .getOrDefault(run, nanosByBurst.getOrDefault(run.burst, 0.0));
    double turnNanos = aheadNanos + Math.min(estimateQueuedNanos(run), TURN_NANOS);
    return estimateSeconds(
        streamBurstNanos(run.burst.owner).map(nanos -> Math.min(nanos, turnNanos)).sum());
  }

  private void addOwner(RunOwner owner) {
    // A sweep has several bursts if its runs differ in size, or arrive over many seconds.
    Map<Object, Double> nanosBySweepOrBurst = new HashMap<>();
    for (Burst burst : owner.bursts) {
      for (RunDemand run : burst.runs) {
        RunGroup sweep = run.spec.group();
        double nanos = estimateQueuedNanos(run);
        nanosByBurst.merge(burst, nanos, Double::sum);
        nanosBySweepOrBurst.merge(sweep == null ? burst : sweep.groupId(), nanos, Double::sum);
      }
    }
    if (nanosBySweepOrBurst.size() > 1) {
      DoubleSummaryStatistics sizes =
          nanosBySweepOrBurst.values().stream().mapToDouble(nanos -> nanos).summaryStatistics();
      furtherNanosByOwner.put(owner, sizes.getSum() - sizes.getMax());
    }
  }

  /** Includes the columns that the run's tasks wait for, because those take the same cores. */
  private static double estimateQueuedNanos(RunDemand run) {
    long windowCount = run.countUnreservedWindows();
    return windowCount == 0
        ? 0
        : run.getQueuedNanos()
            + run.spec.flow().cost().estimateBucketNanos(new WindowRange(0, windowCount));
  }

  private static Map<RunDemand, Double> sumEarlierRuns(Burst burst) {
    // The sort is stable, and the runs are in the order of their arrival.
    List<RunDemand> runs = new ArrayList<>(burst.runs);
    runs.sort(Comparator.comparingDouble(RunDemand::getVirtualFinishNanos));
    Map<RunDemand, Double> aheadNanosByRun = new HashMap<>();
    double aheadNanos = 0;
    for (RunDemand run : runs) {
      aheadNanosByRun.put(run, aheadNanos);
      aheadNanos += estimateQueuedNanos(run);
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
