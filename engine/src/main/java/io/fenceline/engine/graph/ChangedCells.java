package io.fenceline.engine.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the retained cells of one node that the last step changed. Its operations cost the
 * number of changed bars, not the retention. Not thread-safe.
 */
final class ChangedCells {
  /** The result of {@link #findNextBar} after the last changed bar. */
  static final long NO_BAR = Long.MAX_VALUE;

  private final Selection selection;
  private final @Nullable SlotSet[] slotsByAge;
  private final BitSet openAges = new BitSet();

  /** Each step takes its sets from the front, so that they stay in the cache. */
  private final List<SlotSet> sets = new ArrayList<>();

  private int usedSetCount;
  private long step;

  ChangedCells(Selection selection, int retention) {
    this.selection = selection;
    slotsByAge = new SlotSet[retention + 1];
  }

  /** Empties the set for the changes of {@code nextStep}. */
  void startStep(long nextStep) {
    while (usedSetCount > 0) {
      sets.get(--usedSetCount).clear();
    }
    openAges.clear();
    step = nextStep;
  }

  /** Returns the oldest changed bar from {@code bar} on, or {@link #NO_BAR}. */
  long findNextBar(long bar) {
    int age = openAges.previousSetBit(Math.clamp(step - bar, -1, slotsByAge.length));
    return age < 0 ? NO_BAR : step - age;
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
