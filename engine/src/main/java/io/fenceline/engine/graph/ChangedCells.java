package io.fenceline.engine.graph;

import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A superset of the retained cells of one node that the last step changed. Not thread-safe. */
final class ChangedCells {
  private final Selection selection;
  private final @Nullable SlotSet[] slotsByAge;
  private long step;
  private int minAge;
  private int maxAge;

  ChangedCells(Selection selection, int retention) {
    this.selection = selection;
    slotsByAge = new SlotSet[retention + 1];
  }

  /** Empties the set for the changes of {@code nextStep}. */
  void startStep(long nextStep) {
    forEachBar((slots, _) -> slots.clear());
    step = nextStep;
    minAge = slotsByAge.length;
    maxAge = 0;
  }

  /** Returns the oldest changed bar, or the step if there is none. */
  long getFirstBar() {
    return step - maxAge;
  }

  /** Returns the set to which the changed slots of {@code bar} are added. */
  SlotSet openBar(long bar) {
    int age = (int) (step - bar);
    minAge = Math.min(minAge, age);
    maxAge = Math.max(maxAge, age);
    SlotSet slots = slotsByAge[age];
    if (slots == null) {
      slots = new SlotSet(selection);
      slotsByAge[age] = slots;
    }
    return slots;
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

  private @Nullable SlotSet findSlots(long bar) {
    long age = step - bar;
    return age < minAge || age > maxAge ? null : slotsByAge[(int) age];
  }

  void forEachBar(ObjLongConsumer<SlotSet> consumer) {
    forEachBar(maxAge, consumer);
  }

  /** Visits the changed bars whose age is at most {@code ageLimit}. */
  void forEachBar(int ageLimit, ObjLongConsumer<SlotSet> consumer) {
    for (int age = minAge; age <= Math.min(maxAge, ageLimit); age++) {
      SlotSet slots = slotsByAge[age];
      if (slots != null && !slots.isEmpty()) {
        consumer.accept(slots, step - age);
      }
    }
  }
}
