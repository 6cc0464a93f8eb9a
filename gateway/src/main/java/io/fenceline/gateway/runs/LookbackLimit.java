package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.rpc.catalog.DatasetStatistics;
import io.fenceline.rpc.gate.SchedulerRequest.ClusterLoad;
import java.util.function.Supplier;

/** Refuses a live or replay run whose lookback has more records than any worker can keep. */
final class LookbackLimit {
  private static final long MIN_WORKER_LIMIT = 32 << 20;

  private LookbackLimit() {}

  static void checkLookback(BoundFlow flow, long window, Supplier<ClusterLoad> loadReader) {
    long byteCount = estimateByteCount(flow, window);
    if (byteCount <= MIN_WORKER_LIMIT) {
      return;
    }
    ClusterLoad load = loadReader.get();
    if (load.workerCount() > 0 && byteCount > load.maxLookbackBytes()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A live or replay run keeps the records of its lookback, an estimated %d MiB, but the largest worker keeps %d MiB. Shorten the bar, the bar counts or max_age, or select keys"
              .formatted(byteCount >> 20, load.maxLookbackBytes() >> 20));
    }
  }

  /**
   * Counts only recorded rows of inputs over all keys, so that it rarely refuses a run that fits.
   */
  private static long estimateByteCount(BoundFlow flow, long window) {
    Plan plan = flow.plan();
    var usage = new InputUsage(plan.getAggregates());
    long byteCount = 0;
    for (Input input : usage.getReaches().keySet()) {
      if (input.keys() == null) {
        byteCount +=
            LiveAggregator.getVersionByteCount(usage.getColumnNames(input).size())
                * estimateRowCount(
                    flow.getDataset(input).statistics(),
                    plan.getEarliestEventTime(input, window),
                    plan.getSchedule().getWindowEnd(window));
      }
    }
    return byteCount;
  }

  /** Assumes that a dataset's rows are spread evenly over its event times. */
  private static long estimateRowCount(DatasetStatistics statistics, long fromTime, long toTime) {
    double overlap =
        (double) Math.min(toTime, statistics.maxEventTime())
            - Math.max(fromTime, statistics.minEventTime());
    double span = (double) statistics.maxEventTime() - statistics.minEventTime();
    return overlap > 0 ? (long) (overlap / span * statistics.rowCount()) : 0;
  }
}
