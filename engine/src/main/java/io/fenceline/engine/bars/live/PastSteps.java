package io.fenceline.engine.bars.live;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.engine.bars.fold.KeyFolder;
import io.fenceline.flow.plan.Node;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Computes the steps before a subscription from the versions in the views, as a bar block does from
 * segments. So a stream joins a folder without reading any segment that the folder has applied.
 */
record PastSteps(FolderViews views) {
  /** Bounds the rows of one key that are loaded together. */
  private static final long MAX_RANGE_DURATION = Times.MINUTE;

  private static final int MAX_RANGE_BAR_COUNT = 256;

  /** Returns the steps [firstStep, endStep) of each of some aggregates that read the same rows. */
  List<List<BarUpdate>> computeSteps(
      List<Node.Aggregate> aggregates, Schedule schedule, long firstStep, long endStep) {
    List<UpdateSink> sinks =
        aggregates.stream().map(_ -> new UpdateSink(firstStep, endStep)).toList();
    BitSet slots =
        views.keys().selectKeys(aggregates.getFirst().input().keys()).listSlots(views.keys());
    KeyFolder folder = views.createFolder(aggregates, sinks, schedule, slots, true);
    int maxBarCount =
        Math.clamp(MAX_RANGE_DURATION / schedule.getBarDuration(), 1, MAX_RANGE_BAR_COUNT);
    for (long firstBar = firstStep; firstBar < endStep; firstBar += maxBarCount) {
      int barCount = (int) Math.min(maxBarCount, endStep - firstBar);
      var range = new BarRange(schedule, firstBar, barCount, (int) (endStep - firstBar - barCount));
      for (UpdateSink sink : sinks) {
        sink.rangeOffset = (int) (firstBar - firstStep);
      }
      folder.foldKeys(slots, range);
    }
    return sinks.stream().map(sink -> sink.updates).toList();
  }

  private static final class UpdateSink implements CellSink {
    private final List<BarUpdate> updates;

    /** The index in {@link #updates} of the current range's first bar. */
    private int rangeOffset;

    UpdateSink(long firstStep, long endStep) {
      updates =
          LongStream.range(firstStep, endStep).mapToObj(step -> new BarUpdate(step, 0)).toList();
    }

    @Override
    public void addCell(int slot, int bar, double value) {
      updates.get(rangeOffset + bar).addCell(slot, value);
    }

    @Override
    public void addRevision(int slot, int bar, int step, double value) {
      updates.get(rangeOffset + step).addRevision(updates.get(rangeOffset + bar).step, slot, value);
    }
  }
}
