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
  private static final int MAX_FIELD_COUNT = 200_000;

  private static final int GATHER_ROW_COUNT = 128;

  private final VersionSink target;
  private final int[] gatheredSlots = new int[GATHER_ROW_COUNT];
  private final long[] gatheredFields;
  private final long[] rowFields;
  private final IntArrayList slots = new IntArrayList();
  private final LongArrayList fields = new LongArrayList();
  private int maxSlot;

  VersionBuffer(int fieldCount, VersionSink target) {
    this.target = target;
    gatheredFields = new long[GATHER_ROW_COUNT * fieldCount];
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
    int[] order = sortRowsBySlot();
    for (int start = 0; start < order.length; start += GATHER_ROW_COUNT) {
      passRows(order, start, Math.min(GATHER_ROW_COUNT, order.length - start));
    }
    slots.clear();
    fields.clear();
    maxSlot = 0;
  }

  /** Gathers the rows in a loop of its own, so that their cache misses overlap. */
  private void passRows(int[] order, int start, int rowCount) {
    int fieldCount = rowFields.length;
    long[] source = fields.elements();
    for (int field = 0; field < fieldCount; field++) {
      for (int index = 0; index < rowCount; index++) {
        gatheredFields[index * fieldCount + field] =
            source[order[start + index] * fieldCount + field];
      }
    }
    for (int index = 0; index < rowCount; index++) {
      gatheredSlots[index] = slots.getInt(order[start + index]);
    }
    for (int index = 0; index < rowCount; index++) {
      System.arraycopy(gatheredFields, index * fieldCount, rowFields, 0, fieldCount);
      target.accept(gatheredSlots[index], rowFields);
    }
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
