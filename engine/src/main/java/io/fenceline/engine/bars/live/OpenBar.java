package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellParts;
import io.fenceline.engine.bars.fold.RecordAggregator;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a scan's next bar, which may be folded several times before it is released. Each
 * time costs only the small cells and the parts that have changed. Not thread-safe.
 */
final class OpenBar {
  private final RecordAggregator aggregator;

  /** The slots of the aggregator's current batch. */
  private final BitSet batchSlots = new BitSet();

  private final BitSet foldedSlots = new BitSet();
  private final BitSet changedSlots = new BitSet();
  private final Int2ObjectMap<CellParts> partsBySlot = new Int2ObjectOpenHashMap<>();

  /** The keys whose last folded cell was large, in this bar or an earlier one. */
  private final BitSet largeSlots = new BitSet();

  OpenBar(List<Series> group, AggregatorViews views) {
    aggregator = views.createAggregator(group, batchSlots);
  }

  boolean hasFoldedCells() {
    return !foldedSlots.isEmpty();
  }

  /** Returns the keys that are worth folding early, in a set that must not be modified. */
  BitSet getLargeSlots() {
    return largeSlots;
  }

  /** Returns a new set of the keys that have changed since the last fold, other than large ones. */
  BitSet listChangedSmallSlots() {
    var slots = (BitSet) changedSlots.clone();
    slots.andNot(largeSlots);
    return slots;
  }

  void markChanged(int slot, long eventTime) {
    changedSlots.set(slot);
    CellParts parts = largeSlots.get(slot) ? partsBySlot.get(slot) : null;
    if (parts != null) {
      parts.markChanged(eventTime);
    }
  }

  /** Brings the cells of {@code slots} up to date. */
  void foldCells(BitSet slots, BarRange bar) {
    batchSlots.clear();
    batchSlots.or(slots);
    foldedSlots.andNot(changedSlots);
    changedSlots.clear();
    batchSlots.andNot(foldedSlots);
    foldedSlots.or(batchSlots);
    var singleSlots = (BitSet) batchSlots.clone();
    singleSlots.and(largeSlots);
    batchSlots.andNot(largeSlots);
    singleSlots.stream()
        .forEach(slot -> {
          CellParts parts = aggregator.foldCell(slot, bar, partsBySlot.remove(slot));
          largeSlots.clear(slot);
          if (parts != null) {
            addLargeCell(parts, slot);
          }
        });
    aggregator.foldCells(batchSlots, bar, this::addLargeCell);
  }

  /** Moves the cells to the update of each aggregate, and their parts to {@code reviser}. */
  void emitFirstReleaseCells(List<BarUpdateBuilder> updates, CellReviser reviser) {
    for (int index = 0; index < updates.size(); index++) {
      BarUpdateBuilder update = updates.get(index);
      for (int slot = foldedSlots.nextSetBit(0);
          slot >= 0;
          slot = foldedSlots.nextSetBit(slot + 1)) {
        update.addCell(slot, aggregator.takeValue(index, slot));
      }
    }
    partsBySlot.forEach(
        (slot, parts) -> reviser.addParts(slot, updates.getFirst().getStep(), parts));
    partsBySlot.clear();
    foldedSlots.clear();
  }

  private void addLargeCell(@Nullable CellParts parts, int slot) {
    largeSlots.set(slot);
    if (parts != null) {
      partsBySlot.put(slot, parts);
    }
  }
}
