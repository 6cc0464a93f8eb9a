package io.fenceline.engine.state;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps the slots of an evaluator's earlier keys, which a source lacks if they have no recent
 * records. They are those of a checkpoint, or of the previous source. Not thread-safe.
 */
public final class ResumedSource implements BarSource {

  private final List<String> keys;
  private final Map<String, Integer> slotsByKey = new HashMap<>();
  private final IntArrayList slotsBySourceSlot = new IntArrayList();

  /** The columns whose rows have one element. */
  private final BitSet globalIndexes = new BitSet();

  private BarSource source;

  /** Whether each slot of the source is the same slot here, so that rows need no copy. */
  private boolean hasSourceSlots = true;

  private double[] sourceRow = {};

  public ResumedSource(Plan plan, BarSource source, List<String> checkpointKeys) {
    int index = plan.getAggregates().size();
    for (int id : plan.listColumnIds()) {
      globalIndexes.set(index++, plan.getTyping(id).global());
    }
    this.source = source;
    keys = new ArrayList<>(checkpointKeys);
    indexKeys();
  }

  private void indexKeys() {
    for (int slot = slotsByKey.size(); slot < keys.size(); slot++) {
      slotsByKey.put(keys.get(slot), slot);
    }
  }

  /**
   * Reads from {@code next}, which has not been read yet. Keys keep their slots, and strings their
   * codes. Returns false, and changes nothing, if there would be more than {@code maxKeyCount}
   * keys.
   */
  public boolean replaceSource(BarSource next, int maxKeyCount) {
    indexKeys();
    long newKeyCount =
        IntStream.range(0, next.getKeyCount())
            .filter(slot -> !slotsByKey.containsKey(next.getKey(slot)))
            .count();
    if (keys.size() + newKeyCount > maxKeyCount) {
      return false;
    }
    Arrays.stream(source.getStrings().toArray()).forEach(next::internString);
    source = next;
    slotsBySourceSlot.clear();
    hasSourceSlots = true;
    return true;
  }

  @Override
  public int getKeyCount() {
    for (int sourceSlot = slotsBySourceSlot.size();
        sourceSlot < source.getKeyCount();
        sourceSlot++) {
      String key = source.getKey(sourceSlot);
      int slot = slotsByKey.getOrDefault(key, keys.size());
      if (slot == keys.size()) {
        keys.add(key);
      }
      slotsBySourceSlot.add(slot);
      hasSourceSlots &= slot == sourceSlot;
    }
    sourceRow = DoubleArrays.grow(sourceRow, slotsBySourceSlot.size(), 0);
    return keys.size();
  }

  @Override
  public String getKey(int slot) {
    return keys.get(slot);
  }

  @Override
  public StringDictionary getStrings() {
    return source.getStrings();
  }

  @Override
  public void startStep(long step, long windowBar) {
    source.startStep(step, windowBar);
  }

  @Override
  public void readBar(int aggregateIndex, long bar, double[] row) {
    if (globalIndexes.get(aggregateIndex)) {
      source.readBar(aggregateIndex, bar, row);
    } else if (hasSourceSlots) {
      source.readBar(aggregateIndex, bar, row);
      Rows.fillValues(row, slotsBySourceSlot.size(), keys.size(), Double.NaN);
    } else {
      source.readBar(aggregateIndex, bar, sourceRow);
      scatterSourceRow(row);
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    source.readRevisions(aggregateIndex, step, minBar, mapSlots(aggregateIndex, sink));
  }

  @Override
  public void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    source.readRevisions(
        aggregateIndex, firstStep, lastStep, minBar, mapSlots(aggregateIndex, sink));
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    source.readRestatedBars(aggregateIndex, firstBar, step, rows);
    for (int index = 0; index < rows.length && !globalIndexes.get(aggregateIndex); index++) {
      if (hasSourceSlots) {
        Rows.fillValues(rows[index], slotsBySourceSlot.size(), keys.size(), Double.NaN);
      } else {
        System.arraycopy(rows[index], 0, sourceRow, 0, slotsBySourceSlot.size());
        scatterSourceRow(rows[index]);
      }
    }
  }

  private RevisionSink mapSlots(int aggregateIndex, RevisionSink sink) {
    return hasSourceSlots || globalIndexes.get(aggregateIndex)
        ? sink
        : (bar, slot, value) -> sink.accept(bar, slotsBySourceSlot.getInt(slot), value);
  }

  /** Writes the values of the source's slots to these slots of {@code row}. */
  private void scatterSourceRow(double[] row) {
    Rows.fillValues(row, 0, keys.size(), Double.NaN);
    Rows.scatterValues(sourceRow, slotsBySourceSlot.elements(), 0, row, slotsBySourceSlot.size());
  }
}
