package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One stream's subscription to a {@link LiveAggregator}. It has its own slots, for the keys that
 * have had a value.
 *
 * <p>The aggregator's thread queues steps. The stream's thread, which may be another one, makes
 * them readable with {@link #acceptSteps}, reads them, and frees them with {@link #releaseSteps}.
 */
public final class LiveBarSource implements BarSource {
  /** An update in the aggregator's codes, with the strings that they stand for. */
  record Publication(int aggregateIndex, BarUpdate update, String[] keys, String[] strings) {}

  private final Plan plan;
  private final List<Node.Aggregate> aggregates;
  private final Queue<Publication> publications = new ConcurrentLinkedQueue<>();
  private final List<NavigableMap<Long, BarUpdate>> updatesByAggregate = new ArrayList<>();
  private final StringDictionary keys = new StringDictionary();
  private final StringDictionary strings = new StringDictionary();

  /** For each of the aggregator's slots, this source's slot plus 1, or 0. */
  private int[] slotsByAggregatorSlot = {};

  private String[] aggregatorStrings = {};
  private long firstStep;

  LiveBarSource(Plan plan) {
    this.plan = plan;
    this.aggregates = plan.getAggregates();
    aggregates.forEach(_ -> updatesByAggregate.add(new TreeMap<>()));
  }

  /** Returns the first step after the subscription's time. Earlier ones are queued at once. */
  public long getFirstStep() {
    return firstStep;
  }

  /** Sets the first step, and drops the earlier ones, which may lack revisions. */
  void startAtStep(long step) {
    firstStep = step;
    publications.clear();
  }

  void addPublication(Publication publication) {
    publications.add(publication);
  }

  /** Makes readable every step that a finished {@link LiveAggregator#advanceTo} computed. */
  public void acceptSteps() {
    while (!publications.isEmpty()) {
      Publication next = publications.remove();
      slotsByAggregatorSlot = IntArrays.grow(slotsByAggregatorSlot, next.keys.length);
      BarUpdate update = next.update;
      assignSlots(update.slots, next.keys);
      assignSlots(update.revisedSlots, next.keys);
      aggregatorStrings = next.strings;
      updatesByAggregate.get(next.aggregateIndex).put(update.step, update);
    }
  }

  /** Frees the steps up to and including {@code step}. */
  public void releaseSteps(long step) {
    updatesByAggregate.forEach(updates -> updates.headMap(step, true).clear());
  }

  @Override
  public int getKeyCount() {
    return keys.size();
  }

  @Override
  public String getKey(int slot) {
    return keys.getString(slot);
  }

  @Override
  public StringDictionary getStrings() {
    return strings;
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    Arrays.fill(row, 0, keys.size(), Double.NaN);
    BarUpdate update = getUpdate(aggregateIndex, bar);
    double[] values = translateValues(aggregateIndex, update.values);
    for (int index = 0; index < update.slots.size(); index++) {
      row[slotsByAggregatorSlot[update.slots.getInt(index)] - 1] = values[index];
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    BarUpdate update = getUpdate(aggregateIndex, step);
    double[] values = translateValues(aggregateIndex, update.revisedValues);
    for (int index = 0; index < update.revisedSlots.size(); index++) {
      long bar = step - update.revisionAges.getInt(index);
      if (bar >= minBar) {
        sink.accept(
            bar, slotsByAggregatorSlot[update.revisedSlots.getInt(index)] - 1, values[index]);
      }
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, firstBar + index, rows[index]);
    }
    RevisionSink sink = RevisionSink.overwriteRows(firstBar, rows);
    for (long revisionStep = firstBar + 1; revisionStep <= step; revisionStep++) {
      readRevisions(aggregateIndex, revisionStep, firstBar, sink);
    }
  }

  /** Fails for a step that is not held, because treating it as empty would be a wrong answer. */
  private BarUpdate getUpdate(int aggregateIndex, long step) {
    if (step < plan.getSchedule().getFirstBar()) {
      return new BarUpdate(step, 0);
    }
    BarUpdate update = updatesByAggregate.get(aggregateIndex).get(step);
    if (update == null) {
      throw new IllegalStateException(
          "step=%d of aggregateIndex=%d is released or not yet accepted; firstStep=%d"
              .formatted(step, aggregateIndex, firstStep));
    }
    return update;
  }

  private void assignSlots(IntArrayList aggregatorSlots, String[] aggregatorKeys) {
    for (int index = 0; index < aggregatorSlots.size(); index++) {
      int aggregatorSlot = aggregatorSlots.getInt(index);
      if (slotsByAggregatorSlot[aggregatorSlot] == 0) {
        slotsByAggregatorSlot[aggregatorSlot] = keys.intern(aggregatorKeys[aggregatorSlot]) + 1;
      }
    }
  }

  /** Returns the values with strings in this source's codes. The array may be longer. */
  private double[] translateValues(int aggregateIndex, DoubleArrayList values) {
    if (aggregates.get(aggregateIndex).getResultType() != ValueType.STRING) {
      return values.elements();
    }
    return values
        .doubleStream()
        .map(code -> Double.isNaN(code) ? code : internString(aggregatorStrings[(int) code]))
        .toArray();
  }
}
