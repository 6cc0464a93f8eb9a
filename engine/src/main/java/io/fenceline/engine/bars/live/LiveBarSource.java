package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One stream's bars, from the updates of its series. It keeps only the cells of the stream's keys,
 * in slots of its own for those that have had a value. Not thread-safe.
 */
public final class LiveBarSource implements BarSource {
  private static final int EXCLUDED = -1;

  /** Maps the slots of the updates to this source's, for the keys of one input. */
  private final class SlotMap {
    private final @Nullable Set<String> includedKeys;

    /** A slot plus 1, {@link #EXCLUDED}, or 0 before the key's first cell. */
    private int[] entries = {};

    SlotMap(Input input) {
      includedKeys = input.keys() == null ? null : Set.copyOf(input.keys());
    }

    /** Returns a negative number for an excluded key. */
    int findSlot(int updateSlot, String[] updateKeys) {
      int entry = entries[updateSlot];
      if (entry == 0) {
        String key = updateKeys[updateSlot];
        entry =
            includedKeys == null || includedKeys.contains(key) ? keys.intern(key) + 1 : EXCLUDED;
        entries[updateSlot] = entry;
      }
      return entry - 1;
    }
  }

  private final long firstBar;
  private final List<SlotMap> slotMaps = new ArrayList<>();
  private final List<NavigableMap<Long, BarUpdate>> updatesByAggregate = new ArrayList<>();
  private final StringDictionary keys = new StringDictionary();
  private final StringDictionary strings;
  private @Nullable BarSource history;
  private final long lastHistoryStep;

  public LiveBarSource(Plan plan) {
    this(plan, null, Long.MIN_VALUE);
  }

  /** Creates a source that reads the steps up to {@code lastHistoryStep} from {@code history}. */
  public LiveBarSource(Plan plan, @Nullable BarSource history, long lastHistoryStep) {
    this.history = history;
    this.lastHistoryStep = lastHistoryStep;
    firstBar = plan.getSchedule().getFirstBar();
    strings = history == null ? new StringDictionary() : history.getStrings();
    for (int slot = 0; history != null && slot < history.getKeyCount(); slot++) {
      keys.intern(history.getKey(slot));
    }
    Map<Input, SlotMap> mapsByInput = new HashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      slotMaps.add(mapsByInput.computeIfAbsent(aggregate.input(), SlotMap::new));
      updatesByAggregate.add(new TreeMap<>());
    }
  }

  /**
   * Adds the cells of a step, or of one partition's keys at that step.
   *
   * @param updateKeys the key of each slot of {@code update}. A slot must mean one key in all calls
   */
  public void addUpdate(int aggregateIndex, BarUpdate update, String[] updateKeys) {
    BarUpdate target =
        updatesByAggregate
            .get(aggregateIndex)
            .computeIfAbsent(update.step, step -> new BarUpdate(step, Long.MIN_VALUE));
    SlotMap slotMap = slotMaps.get(aggregateIndex);
    slotMap.entries = IntArrays.grow(slotMap.entries, updateKeys.length);
    int[] slots = update.slots.elements();
    for (int index = 0, count = update.slots.size(); index < count; index++) {
      int slot = slotMap.findSlot(slots[index], updateKeys);
      if (slot >= 0) {
        target.addCell(slot, update.translateValue(update.values.getDouble(index), strings));
      }
    }
    slots = update.revisedSlots.elements();
    for (int index = 0, count = update.revisedSlots.size(); index < count; index++) {
      int slot = slotMap.findSlot(slots[index], updateKeys);
      if (slot >= 0) {
        target.addRevision(
            update.step - update.revisionAges.getInt(index),
            slot,
            update.translateValue(update.revisedValues.getDouble(index), strings));
      }
    }
  }

  /** Frees the steps up to and including {@code step}. */
  public void releaseSteps(long step) {
    updatesByAggregate.forEach(updates -> updates.headMap(step, true).clear());
    if (step >= lastHistoryStep) {
      history = null;
    }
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
    if (history != null && bar <= lastHistoryStep) {
      history.readBar(aggregateIndex, bar, row);
      return;
    }
    BarUpdate update = getUpdate(aggregateIndex, bar);
    for (int index = 0; index < update.slots.size(); index++) {
      row[update.slots.getInt(index)] = update.values.getDouble(index);
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    if (history != null && step <= lastHistoryStep) {
      history.readRevisions(aggregateIndex, step, minBar, sink);
      return;
    }
    BarUpdate update = getUpdate(aggregateIndex, step);
    for (int index = 0; index < update.revisedSlots.size(); index++) {
      long bar = step - update.revisionAges.getInt(index);
      if (bar >= minBar) {
        sink.accept(bar, update.revisedSlots.getInt(index), update.revisedValues.getDouble(index));
      }
    }
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long oldestBar, long step, double[][] rows) {
    if (history != null && step <= lastHistoryStep && keys.size() == history.getKeyCount()) {
      history.readRestatedBars(aggregateIndex, oldestBar, step, rows);
      return;
    }
    for (int index = 0; index < rows.length; index++) {
      readBar(aggregateIndex, oldestBar + index, rows[index]);
    }
    RevisionSink sink = RevisionSink.overwriteRows(oldestBar, rows);
    for (long revisionStep = oldestBar + 1; revisionStep <= step; revisionStep++) {
      readRevisions(aggregateIndex, revisionStep, oldestBar, sink);
    }
  }

  /** Fails for a step that is not held, because treating it as empty would be a wrong answer. */
  private BarUpdate getUpdate(int aggregateIndex, long step) {
    if (step < firstBar) {
      return new BarUpdate(step, step);
    }
    BarUpdate update = updatesByAggregate.get(aggregateIndex).get(step);
    if (update == null) {
      throw new IllegalStateException(
          "step=%d of aggregateIndex=%d is released or not yet added"
              .formatted(step, aggregateIndex));
    }
    return update;
  }
}
