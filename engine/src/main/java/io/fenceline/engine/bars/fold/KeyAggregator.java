package io.fenceline.engine.bars.fold;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.StringCoder;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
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
  private final RecordValues.Context context;
  private final BufferBudget budget;
  private final RecordReader[] readers;

  /** The reader of each aggregate's own input. */
  private final RecordReader[] ownReaders;

  /** The readers after this index are only joined. */
  private final int lastOwnReaderIndex;

  private final long[] reaches;
  private final Aggregator[] aggregators;
  private final List<LatestTimeline> timelines = new ArrayList<>();
  private final long maxReach;
  private @Nullable BarRange currentRange;

  /**
   * Whether an aggregate was skipped, or has evaluated its timelines on fewer rows than are loaded.
   */
  private boolean hasStaleTimelines;

  /** Whether the loaded tables are too large for the buffers of {@link #aggregators}. */
  private boolean isOversized;

  /** Whether any aggregate's own input had a row at the last load. */
  private boolean hasOwnRows;

  /** The dependency bounds of the last key's aggregates that had temporary buffers. */
  private final LongArrayList oversizedBounds = new LongArrayList();

  /**
   * Compiles aggregates. Unless one has a join or a {@code max_age}, they must have the same input.
   *
   * @param sinks one for each aggregate
   * @param strings has the codes that the readers give to strings
   */
  public KeyAggregator(
      List<Node.Aggregate> aggregates,
      List<? extends CellSink> sinks,
      Schedule schedule,
      StringCoder strings,
      Function<Input, RecordReader> readerFactory) {
    this.aggregates = aggregates;
    this.sinks = sinks;
    var usage = new InputUsage(aggregates);
    Map<Input, Long> reachByInput = usage.getReaches();
    List<Input> inputs = List.copyOf(reachByInput.keySet());
    readers = inputs.stream().map(readerFactory).toArray(RecordReader[]::new);
    int[] ownIndexes = aggregates.stream().mapToInt(each -> inputs.indexOf(each.input())).toArray();
    ownReaders =
        Arrays.stream(ownIndexes).mapToObj(index -> readers[index]).toArray(RecordReader[]::new);
    lastOwnReaderIndex = Arrays.stream(ownIndexes).max().orElseThrow();
    reaches = reachByInput.values().stream().mapToLong(Long::longValue).toArray();
    maxReach = Collections.max(reachByInput.values());
    context =
        new RecordValues.Context(
            input -> readers[inputs.indexOf(input)],
            () -> requireNonNull(currentRange),
            schedule.getCalendar(),
            strings,
            timelines,
            new HashMap<>());
    aggregators = new Aggregator[aggregates.size()];
    List<RecordValues> expressions = new ArrayList<>();
    for (int index = 0; index < aggregators.length; index++) {
      expressions.add(compileValues(context, aggregates.get(index)));
      aggregators[index] =
          createAggregator(context, aggregates.get(index), expressions.getLast(), sinks.get(index));
    }
    budget = new BufferBudget(aggregates, expressions, usage);
    if (!timelines.isEmpty()) {
      Arrays.stream(readers).forEach(RecordReader::requireEventTimes);
    }
  }

  private static RecordValues compileValues(
      RecordValues.Context context, Node.Aggregate aggregate) {
    return new RecordValues(context, aggregate.input(), aggregate.value(), aggregate.where());
  }

  private static Aggregator createAggregator(
      RecordValues.Context context, Node.Aggregate aggregate, RecordValues values, CellSink sink) {
    return switch (aggregate.operator().createKernel(Options.NONE, AggregateKernel.class)) {
      case AggregateKernel.Fold kernel -> new CellAggregator(values, kernel, sink);
      case AggregateKernel.Latest kernel ->
          new LatestAggregator(context.addTimeline(values, aggregate.maxAge()), kernel, sink);
    };
  }

  /** As {@link #foldKey} for each of {@code slots}, which the aggregates' input must include. */
  public void foldKeys(BitSet slots, BarRange range) {
    if (hasTimelines()) {
      slots.stream().forEach(slot -> foldKey(slot, range));
    } else {
      foldBatches(slots, range, (_, _) -> {});
    }
  }

  /** Without timelines a cell depends only on its own rows, so one table can hold many keys. */
  boolean hasTimelines() {
    return !timelines.isEmpty();
  }

  /** Folds without timelines, and passes each table and its first slot to {@code observer}. */
  void foldBatches(BitSet slots, BarRange range, ObjIntConsumer<RecordTable> observer) {
    currentRange = range;
    for (int slot = slots.nextSetBit(0); slot >= 0; ) {
      try {
        int lastSlot;
        do {
          lastSlot = readers[0].loadBatch(slot, range);
        } while (reserveRequestedRows(readers[0]));
        checkTableSize();
        for (int index = 0; index < aggregators.length; index++) {
          tryFoldAggregate(index, slot, range, null);
        }
        observer.accept(readers[0].getTable(), slot);
        slot = slots.nextSetBit(lastSlot + 1);
      } finally {
        releaseLargeTables();
      }
    }
  }

  /** Emits the key's cells in {@code range}, and their revisions, to the sinks. */
  public void foldKey(int slot, BarRange range) {
    foldKey(slot, range, _ -> null);
  }

  /**
   * Also writes the partial states of the parts into which {@code splitter} divides the table with
   * the most rows, and returns those parts. Returns null if no aggregate's input has a row.
   */
  @Nullable CellParts foldKey(
      int slot, BarRange range, Function<RecordTable, @Nullable CellParts> splitter) {
    try {
      return loadAndFoldKey(slot, range, splitter);
    } finally {
      releaseLargeTables();
    }
  }

  private @Nullable CellParts loadAndFoldKey(
      int slot, BarRange range, Function<RecordTable, @Nullable CellParts> splitter) {
    currentRange = range;
    hasStaleTimelines = false;
    oversizedBounds.clear();
    int earlierRowCount = INITIAL_EARLIER_ROW_COUNT;
    if (!loadKey(slot, range, earlierRowCount)) {
      return null;
    }
    CellParts parts = splitter.apply(findLargestTable());
    for (int index = 0; index < aggregators.length; index++) {
      if (parts == null && !isOversized && isAlwaysNull(index)) {
        hasStaleTimelines = true;
        continue;
      }
      try {
        while (!tryFoldAggregate(index, slot, range, parts)) {
          hasStaleTimelines |= index > 0;
          earlierRowCount = Math.multiplyExact(earlierRowCount, EARLIER_ROW_GROWTH_FACTOR);
          loadKey(slot, range, earlierRowCount);
        }
      } catch (RecordJoin.TooManyVersionsException _) {
        var merger = new StepRangeMerger(range.getBarCount());
        foldHalvesOfSteps(index, slot, range, 0, range.getStepCount(), merger);
        merger.emitCells(slot, sinks.get(index));
        loadKey(slot, range, earlierRowCount);
      }
    }
    return parts;
  }

  /** A single step sees one version of each joined row, so the halving ends. */
  private void foldHalvesOfSteps(
      int index, int slot, BarRange range, int fromStep, int untilStep, StepRangeMerger merger) {
    if (untilStep - fromStep < 2) {
      throw new IllegalStateException(
          "A join has several versions of a row at step offset " + fromStep);
    }
    int middleStep = (fromStep + untilStep) >>> 1;
    foldSteps(index, slot, range, fromStep, middleStep, merger);
    foldSteps(index, slot, range, middleStep, untilStep, merger);
  }

  private void foldSteps(
      int index, int slot, BarRange range, int fromStep, int untilStep, StepRangeMerger merger) {
    try {
      for (int earlierRowCount = INITIAL_EARLIER_ROW_COUNT;
          ;
          earlierRowCount = Math.multiplyExact(earlierRowCount, EARLIER_ROW_GROWTH_FACTOR)) {
        loadKey(slot, range, earlierRowCount);
        Arrays.stream(readers).forEach(reader -> reader.getTable().clipSteps(fromStep, untilStep));
        if (tryFoldWithOwnBuffers(index, slot, range, null, merger)) {
          break;
        }
      }
    } catch (RecordJoin.TooManyVersionsException _) {
      foldHalvesOfSteps(index, slot, range, fromStep, untilStep, merger);
      return;
    }
    merger.finishSteps(fromStep, untilStep);
  }

  /** Tells whether an aggregate folds only the range's own records, and the last key has none. */
  boolean isAlwaysNull(int aggregateIndex) {
    return aggregators[aggregateIndex] instanceof CellAggregator
        && ownReaders[aggregateIndex].getTable().cellCount == 0;
  }

  /** Returns the row count of the last fold's largest table. */
  int getLoadedRowCount() {
    return findLargestTable().rowCount;
  }

  /** Returns how long before a bar's start any input is read, in nanoseconds. */
  long getMaxReach() {
    return maxReach;
  }

  /**
   * After a fold of rows without revisions, returns a time such that the key's later bars depend on
   * no record at or before it.
   */
  long findDependencyBound() {
    return oversizedBounds.size() == aggregators.length
        ? oversizedBounds.longStream().min().orElseThrow()
        : computeDependencyBound(timelines, !isOversized, hasStaleTimelines);
  }

  private long computeDependencyBound(
      List<LatestTimeline> usedTimelines, boolean isEvaluated, boolean isStale) {
    long endTime = requireNonNull(currentRange).getEndTime();
    boolean isResolved = isEvaluated && hasOwnRows;
    long timelineBound = endTime;
    for (int index = 0; isResolved && index < usedTimelines.size(); index++) {
      LatestTimeline timeline = usedTimelines.get(index);
      if (isStale) {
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

  /** Returns false if no aggregate's own input has a row. */
  private boolean loadKey(int slot, BarRange range, int earlierRowCount) {
    hasOwnRows = false;
    for (int index = 0; index < readers.length; index++) {
      readers[index].loadKey(slot, range, reaches[index], earlierRowCount);
      if (reserveRequestedRows(readers[index])) {
        return loadKey(slot, range, earlierRowCount);
      }
      if (index == lastOwnReaderIndex) {
        for (RecordReader reader : ownReaders) {
          hasOwnRows |= reader.getTable().rowCount > 0;
        }
        if (!hasOwnRows) {
          return false;
        }
      }
    }
    checkTableSize();
    return true;
  }

  /** Returns true if {@code reader} needed a reservation. All tables must then be loaded again. */
  private boolean reserveRequestedRows(RecordReader reader) {
    if (budget.hasReservedTables()) {
      // The aggregates' buffers get no reservation of their own.
      reader.requestLoadedRows();
    }
    if (!reader.takeReservationRequest()) {
      return false;
    }
    Arrays.stream(readers).forEach(RecordReader::releaseBuffers);
    budget.reserveTables(readers);
    return true;
  }

  private void releaseLargeTables() {
    if (budget.hasReservedTables()) {
      Arrays.stream(readers).forEach(RecordReader::releaseBuffers);
      budget.releaseTables();
    }
    for (RecordReader reader : readers) {
      reader.resetAllowedRowCount();
    }
  }

  private void checkTableSize() {
    int maxRowCount = findLargestTable().rowCount;
    isOversized = false;
    for (int index = 0; index <= lastOwnReaderIndex; index++) {
      isOversized |= !budget.allowsReuse(readers[index].getTable(), maxRowCount);
    }
  }

  private RecordTable findLargestTable() {
    RecordTable largest = readers[0].getTable();
    for (RecordReader reader : readers) {
      largest = reader.getTable().rowCount > largest.rowCount ? reader.getTable() : largest;
    }
    return largest;
  }

  private boolean tryFoldAggregate(int index, int slot, BarRange range, @Nullable CellParts parts) {
    return isOversized
        ? tryFoldWithOwnBuffers(index, slot, range, parts, sinks.get(index))
        : tryFold(aggregators[index], index, slot, range, parts);
  }

  private boolean tryFoldWithOwnBuffers(
      int index, int slot, BarRange range, @Nullable CellParts parts, CellSink sink) {
    Node.Aggregate aggregate = aggregates.get(index);
    return budget.callWithinBudget(
        index,
        readers,
        () -> {
          RecordValues.Context ownContext = context.withOwnTimelines();
          RecordValues values = compileValues(ownContext, aggregate);
          boolean isFolded =
              tryFold(
                  createAggregator(ownContext, aggregate, values, sink), index, slot, range, parts);
          if (isFolded && hasTimelines()) {
            oversizedBounds.add(computeDependencyBound(ownContext.timelines(), true, false));
          }
          for (RecordReader reader : readers) {
            reader.trimColumns(BufferBudget.MAX_REUSED_BYTE_COUNT / readers.length);
          }
          return isFolded;
        });
  }

  private static boolean tryFold(
      Aggregator aggregator, int index, int slot, BarRange range, @Nullable CellParts parts) {
    boolean isFolded = aggregator.tryFoldKey(slot, range);
    if (isFolded && parts != null) {
      aggregator.writePartials(parts, parts.getPartials(index));
    }
    return isFolded;
  }
}
