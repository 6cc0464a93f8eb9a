package io.fenceline.engine.state;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.BarSource.RevisionSink;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds a checkpoint's keys to a source, which lacks those without recent records. They are the
 * first slots. Not thread-safe.
 */
public final class ResumedSource implements BarSource {
  private final BarSource source;
  private final List<String> keys;
  private final Map<String, Integer> slotsByKey = new HashMap<>();
  private final IntArrayList slotsBySourceSlot = new IntArrayList();

  /** Whether each slot of the source is the same slot here, so that rows need no copy. */
  private boolean hasSourceSlots = true;

  private double[] sourceRow = {};

  public ResumedSource(BarSource source, List<String> checkpointKeys) {
    this.source = source;
    keys = new ArrayList<>(checkpointKeys);
    keys.forEach(key -> slotsByKey.put(key, slotsByKey.size()));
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
  public void readBar(int aggregateIndex, long bar, double[] row) {
    source.readBar(aggregateIndex, bar, row);
    if (hasSourceSlots) {
      Arrays.fill(row, slotsBySourceSlot.size(), keys.size(), Double.NaN);
    } else {
      moveValues(row);
    }
  }

  @Override
  public void readRevisions(int aggregateIndex, long step, long minBar, RevisionSink sink) {
    source.readRevisions(aggregateIndex, step, minBar, mapSlots(sink));
  }

  @Override
  public void readRevisions(
      int aggregateIndex, long firstStep, long lastStep, long minBar, RevisionSink sink) {
    source.readRevisions(aggregateIndex, firstStep, lastStep, minBar, mapSlots(sink));
  }

  @Override
  public void readRestatedBars(int aggregateIndex, long firstBar, long step, double[][] rows) {
    source.readRestatedBars(aggregateIndex, firstBar, step, rows);
    Arrays.stream(rows).forEach(this::moveValues);
  }

  private RevisionSink mapSlots(RevisionSink sink) {
    return (bar, slot, value) -> sink.accept(bar, slotsBySourceSlot.getInt(slot), value);
  }

  /** Moves the values of {@code row} from the source's slots to these. */
  private void moveValues(double[] row) {
    int count = slotsBySourceSlot.size();
    sourceRow = DoubleArrays.grow(sourceRow, count, 0);
    System.arraycopy(row, 0, sourceRow, 0, count);
    Arrays.fill(row, 0, keys.size(), Double.NaN);
    Rows.scatterValues(sourceRow, slotsBySourceSlot.elements(), 0, row, count);
  }
}
