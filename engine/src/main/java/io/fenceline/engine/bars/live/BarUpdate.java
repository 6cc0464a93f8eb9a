package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.StringTable;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The output of a series at one step: the non-null cells of the new bar, and the revised cells of
 * earlier bars. Immutable.
 */
public final class BarUpdate {
  /** {@code ages} has, for each revised cell, the step minus its bar. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Revisions(int[] slots, int[] ages, double[] values) {}

  private static final int HEADER_BYTE_COUNT = 2 * Long.BYTES + 3 * Integer.BYTES;

  final SlotValues cells;
  final Revisions revisions;

  /** A bitmap of the slots that have a cell or a revision. */
  final long[] usedWords;

  /** The strings that the values index; empty for numbers. */
  final String[] strings;

  private final long step;
  private final long minBar;

  BarUpdate(long step, long minBar, SlotValues cells, Revisions revisions, String[] strings) {
    this.step = step;
    this.minBar = minBar;
    this.cells = cells;
    this.revisions = revisions;
    this.strings = strings;
    BitSet usedSlots = BitSet.valueOf(cells.words());
    for (int slot : revisions.slots) {
      usedSlots.set(slot);
    }
    usedWords = usedSlots.toLongArray();
  }

  /** Inverts {@link #encode}, and replaces each slot {@code s} by {@code slotMap[s]}. */
  public static BarUpdate decode(byte[] bytes, int[] slotMap) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long step = buffer.getLong();
    long minBar = buffer.getLong();
    var cells = new SlotValues(new long[buffer.getInt()], new double[buffer.getInt()]);
    int count = buffer.getInt();
    var revisions = new Revisions(new int[count], new int[count], new double[count]);
    Arrays.setAll(cells.words(), _ -> buffer.getLong());
    Arrays.setAll(cells.values(), _ -> buffer.getDouble());
    for (int index = 0; index < count; index++) {
      revisions.slots[index] = slotMap[buffer.getInt()];
      revisions.ages[index] = buffer.getInt();
      revisions.values[index] = buffer.getDouble();
    }
    return new BarUpdate(
        step,
        minBar,
        cells.mapSlots(slotMap),
        revisions,
        new StringTable(MemorySegment.ofBuffer(buffer)).toArray());
  }

  public byte[] encode() {
    byte[] table = StringTable.encode(strings).memory().toArray(ValueLayout.JAVA_BYTE);
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTE_COUNT + getByteCount() + table.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(step).putLong(minBar);
    buffer
        .putInt(cells.words().length)
        .putInt(cells.values().length)
        .putInt(revisions.slots.length);
    for (long word : cells.words()) {
      buffer.putLong(word);
    }
    for (double value : cells.values()) {
      buffer.putDouble(value);
    }
    for (int index = 0; index < revisions.slots.length; index++) {
      buffer
          .putInt(revisions.slots[index])
          .putInt(revisions.ages[index])
          .putDouble(revisions.values[index]);
    }
    return buffer.put(table).array();
  }

  public long getStep() {
    return step;
  }

  /** Returns the oldest bar whose revisions at this step it has. */
  public long getMinBar() {
    return minBar;
  }

  /** Returns the size of its cells. */
  public int getByteCount() {
    return Long.BYTES * (cells.words().length + cells.values().length + 2 * revisions.slots.length);
  }

  /** Returns a checksum of the new bar's numbers that does not depend on their slots. */
  public long sumValueBits() {
    return Arrays.stream(cells.values()).mapToLong(Double::doubleToRawLongBits).sum();
  }
}
