package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The output of a series at one step: the non-null cells of the new bar, and the revised cells of
 * earlier bars. Both are in the order of their slots. Immutable.
 */
public final class BarUpdate {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Cells(SlotBitmap slots, double[] values) {}

  /**
   * @param starts each slot's first revision, and then their count
   * @param ages for each revision, the step minus its bar
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Revisions(SlotBitmap slots, int[] starts, int[] ages, double[] values) {}

  private static final int HEADER_BYTE_COUNT = 2 * Long.BYTES + 2 * Integer.BYTES;

  private static final BarUpdate EMPTY = new BarUpdateBuilder(0, 0).buildUpdate(new String[0]);

  final Cells cells;
  final Revisions revisions;

  /** The strings that the values index; empty for numbers. */
  final String[] strings;

  private final long step;
  private final long minBar;

  BarUpdate(long step, long minBar, Cells cells, Revisions revisions, String[] strings) {
    this.step = step;
    this.minBar = minBar;
    this.cells = cells;
    this.revisions = revisions;
    this.strings = strings;
  }

  /** Inverts {@link #encode}, and replaces each slot {@code s} by {@code slotMap[s]}. */
  public static BarUpdate decode(byte[] bytes, int[] slotMap) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long step = buffer.getLong();
    long minBar = buffer.getLong();
    IntArrayList slots = readSlots(buffer, slotMap);
    var cells = new Cells(SlotBitmap.of(slots), new double[slots.size()]);
    for (int index = 0; index < slots.size(); index++) {
      cells.values[cells.slots.getRank(slots.getInt(index))] = buffer.getDouble();
    }
    Revisions revisions = readRevisions(buffer, readSlots(buffer, slotMap));
    String[] strings = new StringTable(MemorySegment.ofBuffer(buffer)).toArray();
    return new BarUpdate(step, minBar, cells, revisions, strings);
  }

  /** Counts the revisions first, so that a large step needs no memory beside its own. */
  private static Revisions readRevisions(ByteBuffer buffer, IntArrayList slots) {
    SlotBitmap bitmap = SlotBitmap.of(slots);
    int[] starts = new int[slots.size() + 1];
    for (int index = 0, position = buffer.position(); index < slots.size(); index++) {
      int count = buffer.getInt(position);
      starts[bitmap.getRank(slots.getInt(index)) + 1] = count;
      position += Integer.BYTES + count * (Integer.BYTES + Double.BYTES);
    }
    for (int rank = 1; rank < starts.length; rank++) {
      starts[rank] += starts[rank - 1];
    }
    int totalCount = starts[slots.size()];
    var revisions = new Revisions(bitmap, starts, new int[totalCount], new double[totalCount]);
    for (int index = 0; index < slots.size(); index++) {
      int start = starts[bitmap.getRank(slots.getInt(index))];
      for (int position = start, end = start + buffer.getInt(); position < end; position++) {
        revisions.ages[position] = buffer.getInt();
        revisions.values[position] = buffer.getDouble();
      }
    }
    return revisions;
  }

  /** Returns the step of an encoded update. */
  public static long readStep(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(0);
  }

  /** Returns the {@link #getMinBar} of an encoded update. */
  public static long readMinBar(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(Long.BYTES);
  }

  public byte[] encode() {
    byte[] table = StringTable.encode(strings).memory().toArray(ValueLayout.JAVA_BYTE);
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTE_COUNT + getByteCount() + table.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(step).putLong(minBar);
    writeSlots(buffer, cells.slots, (_, rank) -> buffer.putDouble(cells.values[rank]));
    writeSlots(
        buffer,
        revisions.slots,
        (_, rank) -> {
          buffer.putInt(revisions.starts[rank + 1] - revisions.starts[rank]);
          for (int index = revisions.starts[rank]; index < revisions.starts[rank + 1]; index++) {
            buffer.putInt(revisions.ages[index]).putDouble(revisions.values[index]);
          }
        });
    return buffer.put(table).array();
  }

  /** Returns a copy with only the revisions. */
  BarUpdate removeCells() {
    return new BarUpdate(
        step,
        minBar,
        EMPTY.cells,
        revisions,
        revisions.values.length == 0 ? EMPTY.strings : strings);
  }

  /** Returns a copy with only the cells of the new bar. */
  BarUpdate removeRevisions() {
    return new BarUpdate(step, step, cells, EMPTY.revisions, strings);
  }

  public long getStep() {
    return step;
  }

  /** Returns the oldest bar whose revisions at this step it has. */
  public long getMinBar() {
    return minBar;
  }

  /** Returns the size of its cells and their slots. */
  public int getByteCount() {
    return Long.BYTES * (cells.slots.words.length + revisions.slots.words.length)
        + Double.BYTES * (cells.values.length + revisions.values.length)
        + Integer.BYTES * (revisions.slots.getCount() + revisions.ages.length);
  }

  /** Returns a checksum of the new bar's numbers that does not depend on their slots. */
  public long sumValueBits() {
    return Arrays.stream(cells.values).mapToLong(Double::doubleToRawLongBits).sum();
  }

  private static void writeSlots(
      ByteBuffer buffer, SlotBitmap slots, SlotBitmap.RankConsumer writer) {
    buffer.putInt(slots.words.length);
    for (long word : slots.words) {
      buffer.putLong(word);
    }
    slots.forEachSlot(slots.words, writer);
  }

  /** Returns the mapped slots, in the order of the encoded ones. */
  private static IntArrayList readSlots(ByteBuffer buffer, int[] slotMap) {
    long[] words = new long[buffer.getInt()];
    Arrays.setAll(words, _ -> buffer.getLong());
    BitSet encoded = BitSet.valueOf(words);
    var slots = new IntArrayList(encoded.cardinality());
    for (int slot = encoded.nextSetBit(0); slot >= 0; slot = encoded.nextSetBit(slot + 1)) {
      slots.add(slotMap[slot]);
    }
    return slots;
  }
}
