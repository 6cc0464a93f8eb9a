package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream's bars, from the updates of its series. It reads the cells of the stream's keys in
 * place, and has slots of its own for those that have had a value. Not thread-safe.
 */
public final class LiveBarSource implements BarSource {

  /** Maps the slots of the updates to this source's, for the keys of one input. */
  private final class SlotMap {
    private final @Nullable Set<String> includedKeys;

    /** Bitmaps of the updates' slots that have been seen, and of the included ones among them. */
    private long[] seenWords = {};

    private long[] includedWords = {};
    private int[] slots = {};

    SlotMap(Input input) {
      includedKeys = input.keys() == null ? null : new HashSet<>(input.keys());
    }

    void addKeys(long[] usedWords, String[] updateKeys) {
      if (seenWords.length < usedWords.length) {
        seenWords = Arrays.copyOf(seenWords, usedWords.length);
        includedWords = Arrays.copyOf(includedWords, usedWords.length);
        slots = Arrays.copyOf(slots, usedWords.length * Long.SIZE);
      }
      for (int word = 0; word < usedWords.length; word++) {
        for (long bits = usedWords[word] & ~seenWords[word]; bits != 0; bits &= bits - 1) {
          int updateSlot = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          if (includedKeys == null || includedKeys.contains(updateKeys[updateSlot])) {
            includedWords[word] |= Long.lowestOneBit(bits);
            slots[updateSlot] = keys.intern(updateKeys[updateSlot]);
          }
        }
        seenWords[word] |= usedWords[word];
      }
    }
  }

  /** {@code update} has the revisions, and {@code cellLoader} returns an update with the cells. */
  private record StoredUpdate(BarUpdate update, Supplier<BarUpdate> cellLoader) {
    long getByteCount() {
      return update.getByteCount() + (long) Integer.BYTES * update.strings.length;
    }
  }

  private final long firstBar;
  private final List<SlotMap> slotMaps = new ArrayList<>();
  private final List<NavigableMap<Long, List<StoredUpdate>>> updatesByAggregate = new ArrayList<>();
  private final StringDictionary keys = new StringDictionary();
  private final StringDictionary strings;
  private @Nullable BarSource history;
  private final long lastHistoryStep;
  private long byteCount;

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
    storeUpdate(aggregateIndex, update, updateKeys, new StoredUpdate(update, () -> update));
  }

  /**
   * As {@link #addUpdate}, but drops the new bar's cells and reads them from {@code cellLoader}.
   */
  void addRevisions(
      int aggregateIndex, BarUpdate update, String[] updateKeys, Supplier<BarUpdate> cellLoader) {
    storeUpdate(
        aggregateIndex, update, updateKeys, new StoredUpdate(update.removeCells(), cellLoader));
  }

  /** Returns the size of the cells and revisions that it holds. */
  public long getByteCount() {
    return byteCount;
  }

  private void storeUpdate(
      int aggregateIndex, BarUpdate update, String[] updateKeys, StoredUpdate stored) {
    byteCount += stored.getByteCount();
    updatesByAggregate
        .get(aggregateIndex)
        .computeIfAbsent(update.getStep(), _ -> new ArrayList<>(2))
        .add(stored);
    slotMaps.get(aggregateIndex).addKeys(update.cells.slots().words, updateKeys);
    slotMaps.get(aggregateIndex).addKeys(update.revisions.slots().words, updateKeys);
  }

  /** Frees the steps up to and including {@code step}. */
  public void releaseSteps(long step) {
    for (NavigableMap<Long, List<StoredUpdate>> updates : updatesByAggregate) {
      while (!updates.isEmpty() && updates.firstKey() <= step) {
        updates.pollFirstEntry().getValue().forEach(stored -> byteCount -= stored.getByteCount());
      }
    }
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
    SlotMap slotMap = slotMaps.get(aggregateIndex);
    for (StoredUpdate stored : getUpdates(aggregateIndex, bar)) {
      BarUpdate update = stored.cellLoader.get();
      double[] values = update.cells.values();
      update
          .cells
          .slots()
          .forEachSlot(
              slotMap.includedWords,
              (slot, rank) -> row[slotMap.slots[slot]] = translateValue(update, values[rank]));
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    if (history != null && step <= lastHistoryStep) {
      history.readRevisions(aggregateIndex, step, minBar, sink);
      return;
    }
    SlotMap slotMap = slotMaps.get(aggregateIndex);
    for (StoredUpdate stored : getUpdates(aggregateIndex, step)) {
      BarUpdate update = stored.update;
      BarUpdate.Revisions revisions = update.revisions;
      revisions
          .slots()
          .forEachSlot(
              slotMap.includedWords,
              (slot, rank) -> {
                for (int index = revisions.starts()[rank];
                    index < revisions.starts()[rank + 1];
                    index++) {
                  long bar = step - revisions.ages()[index];
                  if (bar >= minBar) {
                    sink.accept(
                        bar,
                        slotMap.slots[slot],
                        translateValue(update, revisions.values()[index]));
                  }
                }
              });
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

  /** Returns {@code value}, or for a string its code in this source. */
  private double translateValue(BarUpdate update, double value) {
    return update.strings.length == 0 || Double.isNaN(value)
        ? value
        : strings.intern(update.strings[(int) value]);
  }

  /** Fails for a step that is not held, because treating it as empty would be a wrong answer. */
  private List<StoredUpdate> getUpdates(int aggregateIndex, long step) {
    if (step < firstBar) {
      return List.of();
    }
    List<StoredUpdate> updates = updatesByAggregate.get(aggregateIndex).get(step);
    if (updates == null) {
      throw new IllegalStateException(
          "step=%d of aggregateIndex=%d is released or not yet added"
              .formatted(step, aggregateIndex));
    }
    return updates;
  }
}
