package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.DoubleFunction;
import java.util.function.IntUnaryOperator;

/**
 * One stream's subscription to a {@link LiveFolder}. It has its own slots, for the keys that have
 * had a value.
 *
 * <p>The folder's thread queues steps. The stream's thread, which may be another one, makes them
 * readable with {@link #acceptSteps}, reads them, and frees them with {@link #releaseSteps}.
 */
public final class LiveBarSource implements BarSource {
  /** An update in a shard's codes, with the strings that they stand for. */
  record Publication(
      int shardIndex, int aggregateIndex, BarUpdate update, String[] keys, String[] strings) {}

  /** An update with its slots and values in this source's codes. */
  private record AcceptedUpdate(BarUpdate update, int[] slots, double[] values) {}

  private final Plan plan;
  private final List<Node.Aggregate> aggregates;
  private final long firstStep;
  private final boolean hasHistory;
  private final Queue<Publication> publications = new ConcurrentLinkedQueue<>();
  private final List<NavigableMap<Long, List<AcceptedUpdate>>> updatesByAggregate =
      new ArrayList<>();
  private final StringDictionary keys = new StringDictionary();
  private final StringDictionary strings = new StringDictionary();

  /** For each slot of each shard, this source's slot plus 1, or 0. */
  private final Map<Integer, IntArrayList> slotsByShard = new HashMap<>();

  LiveBarSource(Plan plan, long firstStep, boolean hasHistory) {
    this.hasHistory = hasHistory;
    this.plan = plan;
    this.aggregates = plan.getAggregates();
    this.firstStep = firstStep;
    aggregates.forEach(_ -> updatesByAggregate.add(new TreeMap<>()));
  }

  /** Returns the first step that the folder provides: the first after the subscription's time. */
  public long getFirstStep() {
    return firstStep;
  }

  /**
   * Copies the steps before {@link #getFirstStep} that the windows from {@code firstWindow} on
   * read. It must precede {@link #acceptSteps}.
   *
   * @param history blocks planned from {@code firstWindow} through the window that contains the
   *     first step, over manifests that are complete up to the subscription's time
   */
  public void copyHistory(BarSource history, long firstWindow) {
    if (!hasHistory) {
      throw new IllegalStateException("A replay subscription gets no revisions of earlier bars");
    }
    int[] slots = new int[history.getKeyCount()];
    Arrays.setAll(slots, slot -> keys.intern(history.getKey(slot)));
    double[] row = new double[slots.length];
    for (int index = 0; index < aggregates.size(); index++) {
      int lookback = InputUsage.findLookbackBars(plan, List.of(aggregates.get(index)));
      long firstBar = plan.getSchedule().getLastBarOfWindow(firstWindow) - lookback;
      for (long step = firstBar; step < firstStep; step++) {
        var update = new BarUpdate(step, 0);
        history.readBar(index, step, row);
        for (int slot = 0; slot < row.length; slot++) {
          update.addCell(slot, row[slot]);
        }
        history.readRevisions(
            index, step, Math.max(firstBar, step - lookback), update::addRevision);
        acceptUpdate(index, update, slot -> slots[slot], history::getString);
      }
    }
  }

  /** Returns the oldest bar whose revisions this source needs at {@code step}. */
  long findOldestBar(long step, int lookbackBars) {
    return hasHistory ? step - lookbackBars : Math.max(firstStep, step - lookbackBars);
  }

  void publish(Publication publication) {
    publications.add(publication);
  }

  /** Makes readable every step that a finished {@link LiveFolder#advanceTo} computed. */
  public void acceptSteps() {
    while (!publications.isEmpty()) {
      Publication next = publications.remove();
      IntArrayList slots = slotsByShard.computeIfAbsent(next.shardIndex, _ -> new IntArrayList());
      slots.size(Math.max(slots.size(), next.keys.length));
      acceptUpdate(
          next.aggregateIndex,
          next.update,
          slot -> translateSlot(slots, slot, next.keys),
          code -> next.strings[(int) code]);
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
  public double internString(String string) {
    return strings.intern(string);
  }

  @Override
  public String getString(double code) {
    return strings.getString((int) code);
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    Arrays.fill(row, 0, keys.size(), Double.NaN);
    for (AcceptedUpdate accepted : getUpdates(aggregateIndex, bar)) {
      for (int index = 0; index < accepted.update.getCellCount(); index++) {
        row[accepted.slots[index]] = accepted.values[index];
      }
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    for (AcceptedUpdate accepted : getUpdates(aggregateIndex, step)) {
      int cellCount = accepted.update.getCellCount();
      for (int index = cellCount; index < accepted.slots.length; index++) {
        long bar = step - accepted.update.revisionAges.getInt(index - cellCount);
        if (bar >= minBar) {
          sink.accept(bar, accepted.slots[index], accepted.values[index]);
        }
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
  private List<AcceptedUpdate> getUpdates(int aggregateIndex, long step) {
    if (step < plan.getSchedule().getFirstBar()) {
      return List.of();
    }
    List<AcceptedUpdate> accepted = updatesByAggregate.get(aggregateIndex).get(step);
    if (accepted == null) {
      throw new IllegalStateException(
          "step=%d of aggregateIndex=%d is released or not yet accepted; firstStep=%d"
              .formatted(step, aggregateIndex, firstStep));
    }
    return accepted;
  }

  private void acceptUpdate(
      int aggregateIndex,
      BarUpdate update,
      IntUnaryOperator toSlot,
      DoubleFunction<String> toString) {
    int[] slots = new int[update.slots.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = toSlot.applyAsInt(update.slots.getInt(index));
    }
    double[] values = update.values.elements();
    if (aggregates.get(aggregateIndex).getResultType() == ValueType.STRING) {
      values =
          update
              .values
              .doubleStream()
              .map(code -> Double.isNaN(code) ? code : strings.intern(toString.apply(code)))
              .toArray();
    }
    updatesByAggregate
        .get(aggregateIndex)
        .computeIfAbsent(update.step, _ -> new ArrayList<>())
        .add(new AcceptedUpdate(update, slots, values));
  }

  private int translateSlot(IntArrayList slots, int shardSlot, String[] shardKeys) {
    if (slots.getInt(shardSlot) == 0) {
      slots.set(shardSlot, keys.intern(shardKeys[shardSlot]) + 1);
    }
    return slots.getInt(shardSlot) - 1;
  }
}
