package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.flow.operator.ValueType;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.DoubleUnaryOperator;

/** Collects the cells of a {@link BarUpdate}, in any order of their slots. Not thread-safe. */
final class BarUpdateBuilder {
  private long step;
  private long minBar;
  private boolean hasDroppedRevisions;
  private final IntArrayList slots = new IntArrayList();
  private final DoubleArrayList values = new DoubleArrayList();
  private final IntArrayList revisedSlots = new IntArrayList();
  private final DoubleArrayList revisedValues = new DoubleArrayList();
  private final IntArrayList revisionAges = new IntArrayList();

  BarUpdateBuilder(long step, long minBar) {
    this.step = step;
    this.minBar = minBar;
  }

  long getStep() {
    return step;
  }

  /** Starts another step in the same buffers. */
  void reset(long newStep) {
    step = newStep;
    slots.clear();
    values.clear();
    clearRevisions();
  }

  /** Makes it a step without revisions, which says so by its {@link BarUpdate#getMinBar}. */
  void dropRevisions() {
    hasDroppedRevisions = true;
    minBar = step;
    clearRevisions();
  }

  private void clearRevisions() {
    revisedSlots.clear();
    revisedValues.clear();
    revisionAges.clear();
  }

  /** Adds a key's only cell of the new bar, unless it is null. */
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

  void ensureRevisionCapacity(int revisionCount) {
    revisedSlots.ensureCapacity(revisionCount);
    revisedValues.ensureCapacity(revisionCount);
    revisionAges.ensureCapacity(revisionCount);
  }

  int getRevisionCount() {
    return revisedSlots.size();
  }

  /** Adds the cells of an update of other keys. */
  void addCells(BarUpdateBuilder other) {
    slots.addAll(other.slots);
    values.addAll(other.values);
    revisedSlots.addAll(other.revisedSlots);
    revisedValues.addAll(other.revisedValues);
    revisionAges.addAll(other.revisionAges);
    if (hasDroppedRevisions || other.hasDroppedRevisions) {
      dropRevisions();
    }
  }

  /** Returns an update that does not depend on {@code dictionary}. Call it once a step. */
  BarUpdate buildUpdate(Series series, AggregatorStrings dictionary) {
    var usedStrings = new StringDictionary();
    if (series.aggregate().getResultType() == ValueType.STRING) {
      String[] strings = dictionary.listStrings();
      DoubleUnaryOperator translator =
          code -> Double.isNaN(code) ? code : usedStrings.intern(strings[(int) code]);
      values.replaceAll(translator);
      revisedValues.replaceAll(translator);
    }
    return buildUpdate(usedStrings.toArray());
  }

  /** {@code strings} are those that the values index. */
  BarUpdate buildUpdate(String[] strings) {
    var cells = new BarUpdate.Cells(SlotBitmap.of(slots), new double[slots.size()]);
    for (int index = 0; index < slots.size(); index++) {
      cells.values()[cells.slots().getRank(slots.getInt(index))] = values.getDouble(index);
    }
    return new BarUpdate(step, minBar, cells, sortRevisions(), strings);
  }

  private BarUpdate.Revisions sortRevisions() {
    SlotBitmap bitmap = SlotBitmap.of(revisedSlots);
    int count = revisedSlots.size();
    int[] starts = new int[bitmap.getCount() + 1];
    for (int index = 0; index < count; index++) {
      starts[bitmap.getRank(revisedSlots.getInt(index))]++;
    }
    for (int rank = 1; rank < starts.length; rank++) {
      starts[rank] += starts[rank - 1];
    }
    var revisions = new BarUpdate.Revisions(bitmap, starts, new int[count], new double[count]);
    for (int index = count - 1; index >= 0; index--) {
      int position = --starts[bitmap.getRank(revisedSlots.getInt(index))];
      revisions.ages()[position] = revisionAges.getInt(index);
      revisions.values()[position] = revisedValues.getDouble(index);
    }
    return revisions;
  }
}
