package io.fenceline.engine.bars.live;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some of an aggregator's keys. Immutable.
 *
 * @param slots null for all keys, including those that the aggregator sees later
 */
record KeySelection(@Nullable BitSet slots) {
  static final KeySelection ALL = new KeySelection(null);

  boolean contains(int slot) {
    return slot >= 0 && (slots == null || slots.get(slot));
  }

  /** Returns a new set of the selected slots that {@code keys} has assigned. */
  BitSet listSlots(AggregatorKeys keys) {
    if (slots != null) {
      return (BitSet) slots.clone();
    }
    var allSlots = new BitSet();
    allSlots.set(0, keys.getSlotCount());
    return allSlots;
  }
}
