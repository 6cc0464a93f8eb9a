package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.operator.ValueType;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The output of a series at one step: the non-null cells of the new bar, and the revised cells of
 * earlier bars. Not modified once it is published, and then shared between threads.
 */
public final class BarUpdate {
  private static final String[] NO_STRINGS = {};
  private static final int CELL_BYTE_COUNT = Integer.BYTES + Double.BYTES;

  final long step;
  final IntArrayList slots = new IntArrayList();
  final DoubleArrayList values = new DoubleArrayList();
  final IntArrayList revisedSlots = new IntArrayList();
  final DoubleArrayList revisedValues = new DoubleArrayList();

  /** For each revised cell, the step minus its bar. */
  final IntArrayList revisionAges = new IntArrayList();

  private final long minBar;

  /** The strings that the values index; empty for numbers. */
  private String[] strings = NO_STRINGS;

  BarUpdate(long step, long minBar) {
    this.step = step;
    this.minBar = minBar;
  }

  /** Inverts {@link #encode}, and replaces each slot {@code s} by {@code slotMap[s]}. */
  public static BarUpdate decode(byte[] bytes, int[] slotMap) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    var update = new BarUpdate(buffer.getLong(), buffer.getLong());
    readCells(buffer, slotMap, update.slots, update.values);
    readCells(buffer, slotMap, update.revisedSlots, update.revisedValues);
    update.revisionAges.size(update.revisedSlots.size());
    for (int index = 0; index < update.revisedSlots.size(); index++) {
      update.revisionAges.set(index, buffer.getInt());
    }
    update.strings = new StringTable(MemorySegment.ofBuffer(buffer)).toArray();
    return update;
  }

  public byte[] encode() {
    byte[] table = StringTable.encode(strings).memory().toArray(ValueLayout.JAVA_BYTE);
    int byteCount = 2 * (Long.BYTES + Integer.BYTES) + getByteCount() + table.length;
    ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(step).putLong(minBar);
    writeCells(buffer, slots, values);
    writeCells(buffer, revisedSlots, revisedValues);
    revisionAges.forEach(buffer::putInt);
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
    return CELL_BYTE_COUNT * slots.size() + (CELL_BYTE_COUNT + Integer.BYTES) * revisedSlots.size();
  }

  /** Returns a checksum of the new bar's numbers that does not depend on their slots. */
  public long sumValueBits() {
    return values.doubleStream().mapToLong(Double::doubleToRawLongBits).sum();
  }

  /** Adds a cell of the new bar, unless it is null. */
  void addCell(int slot, double value) {
    if (!Double.isNaN(value)) {
      slots.add(slot);
      values.add(value);
    }
  }

  /** Adds a revision, unless its bar is too old. */
  void addRevision(long bar, int slot, double value) {
    if (bar >= minBar) {
      revisedSlots.add(slot);
      revisedValues.add(value);
      revisionAges.add((int) (step - bar));
    }
  }

  /** Adds the cells of an update of other keys. */
  void addCells(BarUpdate other) {
    slots.addAll(other.slots);
    values.addAll(other.values);
    revisedSlots.addAll(other.revisedSlots);
    revisedValues.addAll(other.revisedValues);
    revisionAges.addAll(other.revisionAges);
  }

  /** Prepares it for publication, after which it does not depend on {@code dictionary}. */
  void finish(Series series, AggregatorStrings dictionary) {
    if (series.aggregate().getResultType() == ValueType.STRING) {
      var usedStrings = new StringDictionary();
      strings = dictionary.listStrings();
      translateStrings(values, usedStrings);
      translateStrings(revisedValues, usedStrings);
      strings = usedStrings.toArray();
    }
    List.of(slots, revisedSlots, revisionAges).forEach(IntArrayList::trim);
    List.of(values, revisedValues).forEach(DoubleArrayList::trim);
  }

  /** Returns {@code value}, or for a string its code in {@code dictionary}. */
  double translateValue(double value, StringDictionary dictionary) {
    return strings.length == 0 || Double.isNaN(value)
        ? value
        : dictionary.intern(strings[(int) value]);
  }

  private void translateStrings(DoubleArrayList codes, StringDictionary dictionary) {
    for (int index = 0; index < codes.size(); index++) {
      codes.set(index, translateValue(codes.getDouble(index), dictionary));
    }
  }

  private static void writeCells(ByteBuffer buffer, IntArrayList slots, DoubleArrayList values) {
    buffer.putInt(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      buffer.putInt(slots.getInt(index)).putDouble(values.getDouble(index));
    }
  }

  private static void readCells(
      ByteBuffer buffer, int[] slotMap, IntArrayList slots, DoubleArrayList values) {
    int count = buffer.getInt();
    slots.size(count);
    values.size(count);
    for (int index = 0; index < count; index++) {
      slots.set(index, slotMap[buffer.getInt()]);
      values.set(index, buffer.getDouble());
    }
  }
}
