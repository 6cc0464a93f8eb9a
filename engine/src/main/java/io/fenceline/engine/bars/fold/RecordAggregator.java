package io.fenceline.engine.bars.fold;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.StringCoder;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.aggregate.MergeableFold;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Folds the newest versions of records into single cells, for aggregates that read the same rows.
 * It divides a large cell into {@link CellParts}, and later folds only the parts that changes
 * reach. Not thread-safe.
 */
public final class RecordAggregator {
  /** Chosen by measurement: journal/live-revisions.md. */
  public static final int DEFAULT_PART_ROW_COUNT = 96;

  /** The parts of one cell may load this many rows, and a few times the cell's estimated rows. */
  private static final int MIN_REFOLDED_ROW_COUNT = 8192;

  private static final int MAX_REFOLDED_ROW_FACTOR = 4;

  private final KeyAggregator aggregator;
  private final List<CellRow> rows;
  private final List<AggregateKernel> kernels;
  private final boolean isMergeable;
  private final int[] widths;
  private final int minPartRowCount;

  /** That of the last fold, or nothing if the aggregator still has that fold's rows. */
  private OptionalLong dependencyBound = OptionalLong.empty();

  /** A cell is divided if it has twice {@code minPartRowCount} rows. */
  public RecordAggregator(
      List<Node.Aggregate> aggregates,
      Schedule schedule,
      StringCoder strings,
      Function<Input, RecordReader> readerFactory,
      int minPartRowCount) {
    this.minPartRowCount = minPartRowCount;
    rows = aggregates.stream().map(_ -> new CellRow()).toList();
    aggregator = new KeyAggregator(aggregates, rows, schedule, strings, readerFactory);
    kernels = aggregates.stream().map(RecordAggregator::createKernel).toList();
    isMergeable = aggregates.stream().allMatch(RecordAggregator::isMergeable);
    widths =
        kernels.stream()
            .mapToInt(kernel -> kernel instanceof MergeableFold fold ? fold.getPartialWidth() : 1)
            .toArray();
  }

  /** Tells whether the aggregate has partial states. One that has none keeps all cells whole. */
  public static boolean isMergeable(Node.Aggregate aggregate) {
    AggregateKernel kernel = createKernel(aggregate);
    return kernel instanceof MergeableFold || kernel instanceof AggregateKernel.Latest;
  }

  /** Returns how long before a bar's start any input is read, in nanoseconds. */
  public long getMaxReach() {
    return aggregator.getMaxReach();
  }

  /** Returns the value of a key's last folded cell, or NaN, and removes it. */
  public double takeValue(int aggregateIndex, int slot) {
    return rows.get(aggregateIndex).takeValue(slot);
  }

  /** After {@link #foldCell}, tells whether the cell is null at every step, for lack of records. */
  public boolean isAlwaysNull(int aggregateIndex) {
    return dependencyBound.isEmpty() && aggregator.isAlwaysNull(aggregateIndex);
  }

  /**
   * Folds the cells of keys that are expected to be small, and reports each that is not. Its parts
   * are null if it was folded whole.
   */
  public void foldCells(
      BitSet slots, BarRange bar, ObjIntConsumer<@Nullable CellParts> largeCellSink) {
    if (aggregator.hasTimelines()) {
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        CellParts parts = foldCell(slot, bar, null);
        if (parts != null) {
          largeCellSink.accept(parts, slot);
        }
      }
      return;
    }
    slots.stream().forEach(this::clearValues);
    aggregator.foldBatches(
        slots,
        bar,
        (table, firstSlot) -> {
          for (int cell = 0; isMergeable && cell < table.cellCount; cell++) {
            if (table.cellStarts[cell + 1] - table.cellStarts[cell] >= 2 * minPartRowCount) {
              largeCellSink.accept(null, firstSlot + table.cellSlotOffsets[cell]);
            }
          }
        });
  }

  /**
   * Folds a key's cell, and returns its parts if it is large.
   *
   * @param parts those of an earlier fold of the cell, in which all changes since then are marked
   */
  public @Nullable CellParts foldCell(int slot, BarRange bar, @Nullable CellParts parts) {
    if (parts != null && tryRefoldChangedParts(slot, bar, parts) && tryMergeParts(slot, parts)) {
      return parts;
    }
    clearValues(slot);
    dependencyBound = OptionalLong.empty();
    return aggregator.foldKey(
        slot,
        bar,
        table ->
            isMergeable && table.rowCount >= 2 * minPartRowCount
                ? splitRows(table, bar, minPartRowCount)
                : null);
  }

  /**
   * After {@link #foldCell}, returns a time such that the key's later bars depend on no record at
   * or before it.
   */
  public long findDependencyBound() {
    return dependencyBound.orElseGet(aggregator::findDependencyBound);
  }

  /** Returns false once the parts' searches for earlier rows cost more than a whole fold. */
  private boolean tryRefoldChangedParts(int slot, BarRange bar, CellParts parts) {
    long bound = Long.MIN_VALUE;
    long changedTime = Long.MIN_VALUE;
    int partRowCount = Math.max(minPartRowCount, parts.getCount());
    long remainingRowCount =
        MIN_REFOLDED_ROW_COUNT + (long) MAX_REFOLDED_ROW_FACTOR * partRowCount * parts.getCount();
    for (int part = 0; part < parts.getCount(); part++) {
      changedTime = Math.max(changedTime, parts.getChangedTime(part));
      if (changedTime > bound) {
        if (remainingRowCount < 0) {
          return false;
        }
        BarRange interval =
            bar.selectInterval(
                part == 0 ? bar.getStartTime(0) : parts.getEndTime(part - 1),
                parts.getEndTime(part));
        CellParts replacement =
            aggregator.foldKey(slot, interval, table -> splitRows(table, interval, partRowCount));
        replacement = replacement == null ? createEmptyPart(interval.getEndTime()) : replacement;
        bound = Math.max(bound, aggregator.findDependencyBound());
        remainingRowCount -= aggregator.getLoadedRowCount();
        parts.replacePart(part, replacement);
        part += replacement.getCount() - 1;
      }
    }
    dependencyBound = OptionalLong.of(bound);
    return true;
  }

  private boolean tryMergeParts(int slot, CellParts parts) {
    for (int index = 0; index < widths.length; index++) {
      double[] partials = parts.getPartials(index);
      OptionalDouble value =
          kernels.get(index) instanceof MergeableFold fold
              ? fold.mergePartials(partials, parts.getCount())
              : OptionalDouble.of(partials[parts.getCount() - 1]);
      if (value.isEmpty()) {
        return false;
      }
      rows.get(index).addCell(slot, 0, WindowResult.canonicalizeValue(value.getAsDouble()));
    }
    return true;
  }

  /** A part has at least as many rows as there are parts, which balances refolding and merging. */
  private CellParts splitRows(RecordTable table, BarRange range, int partRowCount) {
    int firstRow = table.cellStarts[0];
    int rowCount = table.rowCount - firstRow;
    int partCount = Math.min(rowCount / partRowCount, (int) Math.sqrt(rowCount));
    var endTimes = new LongArrayList(Math.max(1, partCount));
    for (int part = 1; part < partCount; part++) {
      long time = table.eventTimes[firstRow + (int) ((long) rowCount * part / partCount) - 1];
      if (time < range.getEndTime() && (endTimes.isEmpty() || time > endTimes.topLong())) {
        endTimes.add(time);
      }
    }
    endTimes.add(range.getEndTime());
    return new CellParts(endTimes.toLongArray(), widths);
  }

  private CellParts createEmptyPart(long endTime) {
    var parts = new CellParts(new long[] {endTime}, widths);
    for (int index = 0; index < widths.length; index++) {
      if (kernels.get(index) instanceof MergeableFold fold) {
        fold.writePartial(DoubleArrays.EMPTY_ARRAY, 0, 0, parts.getPartials(index), 0);
      } else {
        parts.getPartials(index)[0] = Double.NaN;
      }
    }
    return parts;
  }

  private void clearValues(int slot) {
    for (int index = 0; index < widths.length; index++) {
      takeValue(index, slot);
    }
  }

  private static AggregateKernel createKernel(Node.Aggregate aggregate) {
    return aggregate.operator().createKernel(Options.NONE, AggregateKernel.class);
  }
}
