package io.fenceline.worker.driver;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.worker.live.LiveInputs;
import java.util.List;

/** Where a live stream gets the bars before those that the feed's partitions are computing. */
enum BarSupply {
  /** The hosts of the partitions, which keep such a range for all streams. */
  PARTITIONS,
  /** Bar blocks, which all workers compute and share. */
  BLOCKS,
  /**
   * Blocks in place of the partitions. If a scan has no memory either, an aggregator of its own.
   */
  BLOCKS_OR_REPLAY,
  /** An aggregator of its own, because each block would read much more than its bars. */
  REPLAY;

  private static final double MAX_ROW_COUNT = 100e6;
  private static final double MAX_CELL_COUNT = 4e6;

  /** An empty step costs as much as this many cells. */
  private static final int MIN_KEY_COUNT = 64;

  /**
   * Chooses for the bars from the lookback of {@code window} to the frontier of the manifests.
   *
   * @param isRefused whether the partitions have just been unable to provide them
   */
  static BarSupply chooseSupply(
      Plan plan, long window, List<Manifest> manifests, boolean isRefused) {
    Schedule schedule = plan.getSchedule();
    long frontier = LiveInputs.findFrontier(manifests);
    long windowBar = schedule.getLastBarOfWindow(window);
    List<Demand> demands = Demand.listDemands(plan);
    boolean fitsPartitions = true;
    boolean fitsBlocks = true;
    for (int index = 0; index < demands.size(); index++) {
      Series series = Series.of(plan, index, false);
      long firstBar = Math.max(schedule.getFirstBar(), windowBar - demands.get(index).horizon());
      long barCount = Math.max(windowBar, series.findNextStep(frontier)) - firstBar;
      long startTime = series.getBarStart(firstBar);
      for (Manifest manifest : manifests) {
        long reach = series.findReach(manifest.dataset().name());
        if (reach >= 0) {
          List<SegmentRef> segments = manifest.segments();
          int keyCount =
              segments.stream().mapToInt(each -> each.statistics().keyCount()).max().orElse(0);
          fitsPartitions &=
              (double) barCount * Math.max(MIN_KEY_COUNT, keyCount) <= MAX_CELL_COUNT
                  && Recording.estimateRowCount(segments, startTime, frontier) <= MAX_ROW_COUNT;
          long endTime = Math.min(frontier, schedule.getBarEnd(windowBar));
          fitsBlocks &=
              Recording.estimateRowCount(
                      segments, Schedule.subtractSaturating(endTime, reach), endTime)
                  <= MAX_ROW_COUNT / 10;
        }
      }
    }
    if (fitsPartitions && !isRefused) {
      return PARTITIONS;
    }
    if (!fitsBlocks) {
      return REPLAY;
    }
    return fitsPartitions ? BLOCKS_OR_REPLAY : BLOCKS;
  }
}
