package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.fold.KeyAggregator;
import io.fenceline.engine.bars.live.LiveBarSource.Publication;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Computes the steps before a subscription from the versions in the views, as a bar block does from
 * segments. So a stream joins an aggregator without reading any segment that the aggregator has
 * applied. The aggregator may advance between slices: those steps do not see the versions that it
 * adds.
 */
record PastSteps(AggregatorViews views, AggregatorLock lock, Plan plan, LiveBarSource source) {
  /** Bounds the rows of one key that are loaded together. */
  private static final long MAX_RANGE_DURATION = Times.MINUTE;

  private static final int MAX_RANGE_BAR_COUNT = 256;

  /** Publishes the steps before the source's first that the windows from firstWindow on read. */
  void publishSteps(long firstWindow) {
    Schedule schedule = plan.getSchedule();
    List<Node.Aggregate> aggregates = plan.getAggregates();
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    var sinks = new IdentityHashMap<Node.Aggregate, UpdateSink>();
    for (Node.Aggregate aggregate : aggregates) {
      long firstBar = schedule.getLastBarOfWindow(firstWindow) - lookbacks.applyAsInt(aggregate);
      sinks.put(
          aggregate,
          new UpdateSink(Math.max(schedule.getFirstBar(), firstBar), source.getFirstStep()));
    }
    for (List<Node.Aggregate> group : InputUsage.groupByScan(aggregates)) {
      foldSteps(group, group.stream().map(sinks::get).toList());
    }
    String[] keys = views.keys().listKeys();
    String[] strings = views.strings().listStrings();
    for (int index = 0; index < aggregates.size(); index++) {
      for (BarUpdate update : requireNonNull(sinks.get(aggregates.get(index))).updates) {
        source.addPublication(new Publication(index, update, keys, strings));
      }
    }
  }

  /** Fills the sinks of some aggregates that read the same rows. */
  private void foldSteps(List<Node.Aggregate> aggregates, List<UpdateSink> sinks) {
    Schedule schedule = plan.getSchedule();
    BitSet slots =
        views.keys().selectKeys(aggregates.getFirst().input().keys()).listSlots(views.keys());
    List<List<Integer>> slices =
        slots.stream()
            .boxed()
            .gather(Gatherers.windowFixed(AggregatorLock.SLICE_KEY_COUNT))
            .toList();
    var sliceSlots = new BitSet();
    KeyAggregator aggregator =
        views.createAggregator(aggregates, sinks, schedule, sliceSlots, true);
    int maxBarCount =
        Math.clamp(MAX_RANGE_DURATION / schedule.getBarDuration(), 1, MAX_RANGE_BAR_COUNT);
    long endStep = source.getFirstStep();
    long firstBar = sinks.stream().mapToLong(sink -> sink.firstStep).min().orElseThrow();
    for (; firstBar < endStep; firstBar += maxBarCount) {
      int barCount = (int) Math.min(maxBarCount, endStep - firstBar);
      var range = new BarRange(schedule, firstBar, barCount, (int) (endStep - firstBar - barCount));
      sinks.forEach(sink -> sink.rangeOffset = range.getFirstBar() - sink.firstStep);
      for (List<Integer> slice : slices) {
        sliceSlots.clear();
        slice.forEach(sliceSlots::set);
        lock.runSlice(() -> aggregator.foldKeys(sliceSlots, range));
      }
    }
  }

  /** Collects the steps [firstStep, endStep), and ignores earlier bars. */
  private static final class UpdateSink implements CellSink {
    private final long firstStep;
    private final List<BarUpdate> updates;

    /** The index in {@link #updates} of the current range's first bar, which can be negative. */
    private long rangeOffset;

    UpdateSink(long firstStep, long endStep) {
      this.firstStep = firstStep;
      updates =
          LongStream.range(firstStep, endStep).mapToObj(step -> new BarUpdate(step, 0)).toList();
    }

    @Override
    public void addCell(int slot, int bar, double value) {
      if (rangeOffset + bar >= 0) {
        getUpdate(bar).addCell(slot, value);
      }
    }

    @Override
    public void addRevision(int slot, int bar, int step, double value) {
      if (rangeOffset + bar >= 0) {
        getUpdate(step).addRevision(getUpdate(bar).step, slot, value);
      }
    }

    private BarUpdate getUpdate(int step) {
      return updates.get((int) (rangeOffset + step));
    }
  }
}
