package io.fenceline.engine.graph;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the retained cells of one node that the last step changed. The node adds them to a
 * list or to a set for each bar, and then its readers take them in either form. Its operations cost
 * the number of changes, not the retention. Not thread-safe.
 */
final class ChangedCells {
  /** The result of {@link #findNextBar} after the last changed bar. */
  static final long NO_BAR = Long.MAX_VALUE;

  private static final int MIN_CELL_LIMIT = 4096;

  private final Selection selection;
  private final @Nullable SlotSet[] slotsByAge;
  private final BitSet openAges = new BitSet();

  /** Each step takes its sets from the front, so that they stay in the cache. */
  private final List<SlotSet> sets = new ArrayList<>();

  private final CellList cells = new CellList();
  private final LongArrayList fullBars = new LongArrayList();

  /** All zeros between the calls of {@link #fillDenseBars}. */
  private int[] cellCountsByAge = {};

  private int cellLimit = MIN_CELL_LIMIT;

  /** Whether {@link #cells} and {@link #fullBars} have all changes. */
  private boolean isListed;

  /** Whether the sets have all changes. Otherwise they lack {@link #cells}. */
  private boolean isGrouped = true;

  private int usedSetCount;
  private long step;

  ChangedCells(Selection selection, int retention) {
    this.selection = selection;
    slotsByAge = new SlotSet[retention + 1];
  }

  /** Empties it for the changes of {@code nextStep}. */
  void startStep(long nextStep) {
    if (usedSetCount > 0) {
      openAges.clear();
    }
    while (usedSetCount > 0) {
      sets.get(--usedSetCount).clear();
    }
    cells.clear();
    fullBars.clear();
    cellLimit = MIN_CELL_LIMIT;
    isListed = false;
    isGrouped = true;
    step = nextStep;
  }

  long getStep() {
    return step;
  }

  /** Returns the list to which changed cells of any bars are added. */
  CellList openCells() {
    if (cells.getCount() > cellLimit) {
      fillDenseBars();
      cellLimit = Math.max(cellLimit, 2 * cells.getCount());
    }
    isGrouped = false;
    return cells;
  }

  /** Returns the set to which the changed slots of {@code bar} are added. */
  SlotSet openBar(long bar) {
    int age = (int) (step - bar);
    if (!openAges.get(age)) {
      openAges.set(age);
      if (usedSetCount == sets.size()) {
        sets.add(new SlotSet(selection));
      }
      slotsByAge[age] = sets.get(usedSetCount++);
    }
    return requireNonNull(slotsByAge[age]);
  }

  /** Replaces the listed cells of each bar that has too many by a full set. */
  private void fillDenseBars() {
    int maxCount = selection.getMaxSparseCount();
    if (cells.getCount() <= maxCount) {
      return;
    }
    if (cellCountsByAge.length == 0) {
      cellCountsByAge = new int[slotsByAge.length];
    }
    int maxAge = 0;
    for (int index = 0; index < cells.getCount(); index++) {
      int age = (int) (step - cells.getBar(index));
      maxAge = Math.max(maxAge, age);
      if (cellCountsByAge[age]++ == maxCount) {
        openBar(step - age).addAllSlots();
      }
    }
    if (usedSetCount > 0) {
      cells.removeDenseBars(step, cellCountsByAge, maxCount);
    }
    Arrays.fill(cellCountsByAge, 0, maxAge + 1, 0);
  }

  private void listChanges() {
    if (isListed) {
      return;
    }
    isListed = true;
    fillDenseBars();
    for (int age = openAges.length() - 1; age >= 0; age = openAges.previousSetBit(age - 1)) {
      SlotSet slots = requireNonNull(slotsByAge[age]);
      if (slots.getCount() > selection.getMaxScatteredCount()) {
        fullBars.add(step - age);
      } else {
        cells.addCells(step - age, slots);
      }
    }
  }

  /** Returns the changed cells besides those of {@link #listFullBars}, for reading only. */
  CellList listCells() {
    listChanges();
    return cells;
  }

  /** Returns the ascending bars all of whose slots can have changed, for reading only. */
  LongArrayList listFullBars() {
    listChanges();
    return fullBars;
  }

  private void groupChanges() {
    if (isGrouped) {
      return;
    }
    isGrouped = true;
    listChanges();
    for (int index = 0; index < cells.getCount(); index++) {
      openBar(cells.getBar(index)).addSlot(cells.getSlot(index));
    }
  }

  /** Returns the oldest changed bar from {@code bar} on, or {@link #NO_BAR}. */
  long findNextBar(long bar) {
    groupChanges();
    int age = openAges.previousSetBit(Math.clamp(step - bar, -1, slotsByAge.length));
    return age < 0 ? NO_BAR : step - age;
  }

  /** Adds the changed slots of {@code bar} to {@code target}. */
  void copySlots(long bar, SlotSet target) {
    SlotSet slots = findSlots(bar);
    if (slots != null) {
      target.addSlots(slots);
    }
  }

  boolean hasBar(long bar) {
    SlotSet slots = findSlots(bar);
    return slots != null && !slots.isEmpty();
  }

  @Nullable SlotSet findSlots(long bar) {
    groupChanges();
    long age = step - bar;
    return age >= 0 && age < slotsByAge.length && openAges.get((int) age)
        ? slotsByAge[(int) age]
        : null;
  }

  void forEachBar(ObjLongConsumer<SlotSet> consumer) {
    forEachBar(slotsByAge.length, consumer);
  }

  /** Visits the changed bars whose age is at most {@code ageLimit}, from the oldest on. */
  void forEachBar(int ageLimit, ObjLongConsumer<SlotSet> consumer) {
    groupChanges();
    for (int age = openAges.previousSetBit(ageLimit);
        age >= 0;
        age = openAges.previousSetBit(age - 1)) {
      SlotSet slots = requireNonNull(slotsByAge[age]);
      if (!slots.isEmpty()) {
        consumer.accept(slots, step - age);
      }
    }
  }
}
