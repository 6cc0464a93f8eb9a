package io.fenceline.engine.graph;

import io.fenceline.core.FencelineException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The slots for which a graph has read a value. No result depends on any other slot, so a plug-in's
 * failure that only those cause is deferred until one of them gets a value. Not thread-safe.
 */
final class UsedSlots {
  private final BitSet slots = new BitSet();
  private boolean isTracking;
  private @Nullable FencelineException deferredFailure;
  private int slotCountAtFailure;

  /** Must precede the first step of a graph that can call {@link #deferFailure}. */
  void startTracking() {
    isTracking = true;
  }

  boolean isTracking() {
    return isTracking;
  }

  void addFirstSlots(int slotCount) {
    slots.set(0, slotCount);
  }

  void addValue(int slot, double value) {
    if (isTracking && !Double.isNaN(value)) {
      slots.set(slot);
    }
  }

  void addRow(double[] row) {
    for (int slot = 0; isTracking && slot < row.length; slot++) {
      addValue(slot, row[slot]);
    }
  }

  boolean containsSlot(int slot) {
    return slots.get(slot);
  }

  boolean hasDeferredFailure() {
    return deferredFailure != null;
  }

  void deferFailure(FencelineException failure) {
    deferredFailure = failure;
    slotCountAtFailure = slots.cardinality();
  }

  /** Throws the deferred failure if a slot whose history lacks the plug-in's values is now used. */
  void checkDeferredFailure() {
    if (deferredFailure != null && slots.cardinality() > slotCountAtFailure) {
      throw deferredFailure;
    }
  }
}
