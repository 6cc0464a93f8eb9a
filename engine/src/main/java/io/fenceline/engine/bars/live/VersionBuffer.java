package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.live.PendingSegment.VersionSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Collects versions and passes them on grouped by key. A feed batch has one or two rows a key, and
 * each visit to a key's pages costs about ten cache misses. Not thread-safe.
 */
final class VersionBuffer {
  /** Bounds the memory, and the work that is left when a step closes. */
  private static final int MAX_FIELD_COUNT = 400_000;

  private final VersionSink target;
  private final long[] rowFields;
  private final IntArrayList slots = new IntArrayList();
  private final LongArrayList fields = new LongArrayList();
  private int maxSlot;

  VersionBuffer(int fieldCount, VersionSink target) {
    this.target = target;
    rowFields = new long[fieldCount];
  }

  void addVersion(int slot, long[] versionFields) {
    slots.add(slot);
    for (long field : versionFields) {
      fields.add(field);
    }
    maxSlot = Math.max(maxSlot, slot);
    if (fields.size() >= MAX_FIELD_COUNT) {
      flush();
    }
  }

  void flush() {
    for (int row : sortRowsBySlot()) {
      fields.getElements(row * rowFields.length, rowFields, 0, rowFields.length);
      target.accept(slots.getInt(row), rowFields);
    }
    slots.clear();
    fields.clear();
    maxSlot = 0;
  }

  private int[] sortRowsBySlot() {
    int[] positions = new int[maxSlot + 2];
    for (int row = 0; row < slots.size(); row++) {
      positions[slots.getInt(row) + 1]++;
    }
    for (int slot = 1; slot < positions.length; slot++) {
      positions[slot] += positions[slot - 1];
    }
    int[] order = new int[slots.size()];
    for (int row = 0; row < order.length; row++) {
      order[positions[slots.getInt(row)]++] = row;
    }
    return order;
  }
}
