package io.fenceline.engine.bars.fold;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.aggregate.FoldSummary;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Folds one key's records into the cells of several aggregates, loading the records once. Batch and
 * live evaluation both run this code, and differ only in their readers. Not thread-safe.
 *
 * <p>A long {@code max_age} rarely needs more than the last few records. So few earlier rows are
 * loaded at first, and more only when an aggregate finds that its result could depend on them.
 */
public final class KeyAggregator {
  private static final int INITIAL_EARLIER_ROW_COUNT = 4;
  private static final int EARLIER_ROW_GROWTH_FACTOR = 8;

  private final List<Node.Aggregate> aggregates;
  private final List<? extends CellSink> sinks;
  private final Schedule schedule;
  private final RecordValues.Context context;
  private final BufferBudget budget;
  private final RecordReader[] readers;
  private final long[] reaches;
  private final Aggregator[] aggregators;
  private final List<LatestTimeline> timelines = new ArrayList<>();
  private final long maxReach;
  private @Nullable BarRange currentRange;

  /** Whether the key was reloaded after an aggregate had evaluated its timelines on fewer rows. */
  private boolean hasStaleTimelines;

  /** Whether the loaded tables are too large for the buffers of {@link #aggregators}. */
  private boolean isOversized;

  /**
   * Compiles aggregates that have the same input.
   *
   * @param sinks one for each aggregate
   * @param interner returns the code that the readers give to a string
   */
  public KeyAggregator(
      List<Node.Aggregate> aggregates,
      List<? extends CellSink> sinks,
      Schedule schedule,
      ToIntFunction<String> interner,
      Function<Input, RecordReader> readerFactory) {
    this.aggregates = aggregates;
    this.sinks = sinks;
    this.schedule = schedule;
    var usage = new InputUsage(aggregates);
    budget = new BufferBudget(aggregates.size(), usage);
    Map<Input, Long> reachByInput = usage.getReaches();
    List<Input> inputs = List.copyOf(reachByInput.keySet());
    readers = inputs.stream().map(readerFactory).toArray(RecordReader[]::new);
    reaches = reachByInput.values().stream().mapToLong(Long::longValue).toArray();
    maxReach = Collections.max(reachByInput.values());
    context =
        new RecordValues.Context(
            input -> readers[inputs.indexOf(input)],
            () -> requireNonNull(currentRange),
            schedule.getCalendar(),
            interner,
            timelines);
    aggregators = new Aggregator[aggregates.size()];
    for (int index = 0; index < aggregators.length; index++) {
      aggregators[index] = createAggregator(context, aggregates.get(index), sinks.get(index));
    }
    if (!timelines.isEmpty()) {
      Arrays.stream(readers).forEach(RecordReader::requireEventTimes);
    }
  }

  private static Aggregator createAggregator(
      RecordValues.Context context, Node.Aggregate aggregate, CellSink sink) {
    var values = new RecordValues(context, aggregate.input(), aggregate.value(), aggregate.where());
    return switch (aggregate.operator().createKernel(Options.NONE, AggregateKernel.class)) {
      case AggregateKernel.Fold kernel -> new CellAggregator(values, kernel, sink);
      case AggregateKernel.Latest kernel ->
          new LatestAggregator(context.addTimeline(values, aggregate.maxAge()), kernel, sink);
    };
  }

  /** As {@link #foldKey} for each of {@code slots}, which the aggregates' input must include. */
  public void foldKeys(BitSet slots, BarRange range) {
    if (!timelines.isEmpty()) {
      slots.stream().forEach(slot -> foldKey(slot, range));
      return;
    }
    // Without timelines a cell depends only on its own rows, so one table can hold many keys.
    currentRange = range;
    for (int slot = slots.nextSetBit(0); slot >= 0; ) {
      int lastSlot = readers[0].loadBatch(slot, range);
      checkTableSize();
      for (int index = 0; index < aggregators.length; index++) {
        tryFoldAggregate(index, slot, range);
      }
      slot = slots.nextSetBit(lastSlot + 1);
    }
  }

  /** Emits the key's cells in {@code range}, and their revisions, to the sinks. */
  public void foldKey(int slot, BarRange range) {
    currentRange = range;
    hasStaleTimelines = false;
    int earlierRowCount = INITIAL_EARLIER_ROW_COUNT;
    if (!loadKey(slot, range, earlierRowCount)) {
      return;
    }
    for (int index = 0; index < aggregators.length; index++) {
      while (!tryFoldAggregate(index, slot, range)) {
        hasStaleTimelines |= index > 0;
        earlierRowCount = Math.multiplyExact(earlierRowCount, EARLIER_ROW_GROWTH_FACTOR);
        loadKey(slot, range, earlierRowCount);
      }
    }
  }

  /**
   * After a fold of one bar without revisions, summarizes it. Returns null if it has fewer than
   * {@code minRowCount} rows, or if an aggregate cannot be summarized.
   */
  public @Nullable CellSummary summarizeCell(int minRowCount) {
    if (isOversized || !timelines.isEmpty() || readers[0].getTable().rowCount < minRowCount) {
      return null;
    }
    List<FoldSummary> summaries = new ArrayList<>();
    long firstTime = Long.MIN_VALUE;
    long lastTime = Long.MAX_VALUE;
    for (Aggregator each : aggregators) {
      var aggregator = (CellAggregator) each;
      FoldSummary summary = aggregator.summarizeCell();
      if (summary == null) {
        return null;
      }
      summaries.add(summary);
      firstTime = Math.max(firstTime, aggregator.findEdgeTime(true));
      lastTime = Math.min(lastTime, aggregator.findEdgeTime(false));
    }
    return new CellSummary(firstTime, lastTime, List.copyOf(summaries));
  }

  /** Adds the key's records at {@code eventTime} to {@code summary}, or subtracts them. */
  public void updateSummary(CellSummary summary, int slot, long eventTime, boolean isAdded) {
    if (loadKey(slot, BarRange.ofInstant(schedule, eventTime), 0)) {
      for (int index = 0; index < aggregators.length; index++) {
        ((CellAggregator) aggregators[index])
            .updateSummary(summary.aggregates().get(index), isAdded);
      }
    }
  }

  /** Returns how long before a bar's start any input is read, in nanoseconds. */
  public long getMaxReach() {
    return maxReach;
  }

  /**
   * After a fold of rows without revisions, returns a time such that the key's later bars depend on
   * no record at or before it.
   */
  public long findDependencyBound() {
    long endTime = requireNonNull(currentRange).getEndTime();
    boolean isResolved = !isOversized && readers[0].getTable().rowCount > 0;
    long timelineBound = endTime;
    for (int index = 0; isResolved && index < timelines.size(); index++) {
      LatestTimeline timeline = timelines.get(index);
      if (hasStaleTimelines) {
        timeline.restart();
      }
      timeline.sweepThroughTime(endTime);
      isResolved = !timeline.needsEarlierRows(0, endTime);
      timelineBound = Math.min(timelineBound, timeline.findDependencyBound(endTime));
    }
    long bound = Long.MAX_VALUE;
    for (int index = 0; index < readers.length; index++) {
      long cutoffTime = isResolved ? readers[index].getTable().completeAfterTime : Long.MIN_VALUE;
      long expiryTime = Schedule.subtractSaturating(endTime, reaches[index]);
      bound = Math.min(bound, Math.max(cutoffTime, expiryTime));
    }
    return isResolved ? Math.max(bound, timelineBound) : bound;
  }

  /** Returns false if the aggregates' own input has no row. */
  private boolean loadKey(int slot, BarRange range, int earlierRowCount) {
    for (int index = 0; index < readers.length; index++) {
      readers[index].loadKey(slot, range, reaches[index], earlierRowCount);
      if (readers[0].getTable().rowCount == 0) {
        return false;
      }
    }
    checkTableSize();
    return true;
  }

  private void checkTableSize() {
    isOversized = !budget.allowsReuse(readers[0].getTable(), findMaxRowCount());
  }

  private int findMaxRowCount() {
    int maxRowCount = 0;
    for (RecordReader reader : readers) {
      maxRowCount = Math.max(maxRowCount, reader.getTable().rowCount);
    }
    return maxRowCount;
  }

  private boolean tryFoldAggregate(int index, int slot, BarRange range) {
    if (!isOversized) {
      return aggregators[index].tryFoldKey(slot, range);
    }
    Node.Aggregate aggregate = aggregates.get(index);
    return BufferBudget.callWithinBudget(
        aggregate,
        findMaxRowCount(),
        () -> {
          boolean isFolded =
              createAggregator(context.withOwnTimelines(), aggregate, sinks.get(index))
                  .tryFoldKey(slot, range);
          for (RecordReader reader : readers) {
            reader.trimColumns(BufferBudget.MAX_REUSED_BYTE_COUNT / readers.length);
          }
          return isFolded;
        });
  }
}
