package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.ObjLongConsumer;

/**
 * The stale cells of a node that a window reads only at its own time of day. A cell is then
 * recomputed at most once a session, however many revisions reach it. Not thread-safe.
 */
final class DeferredRevisions {
  private final Schedule schedule;
  private final Selection selection;
  private final Long2ObjectMap<SlotSet> slotsByBar = new Long2ObjectOpenHashMap<>();

  DeferredRevisions(Schedule schedule, Selection selection) {
    this.schedule = schedule;
    this.selection = selection;
  }

  void addSlots(long bar, SlotSet slots) {
    slotsByBar.computeIfAbsent(bar, _ -> new SlotSet(selection)).addSlots(slots);
  }

  /** Marks all slots of each stale bar, as is needed once new slots have copied a stale one. */
  void addAllSlots() {
    slotsByBar.values().forEach(SlotSet::addAllSlots);
  }

  /**
   * Passes on and forgets the stale bars from {@code firstBar} on that have the time of day of
   * {@code step}, oldest first.
   */
  void flushBars(long firstBar, long step, ObjLongConsumer<SlotSet> consumer) {
    int number = schedule.getBarOfSession(step);
    if (number == schedule.getBarCount(schedule.getSession(step)) - 1) {
      slotsByBar.keySet().removeIf((long bar) -> bar < firstBar);
    }
    for (int session = schedule.getSession(firstBar);
        session < schedule.getSession(step);
        session++) {
      long bar = schedule.getFirstBarOfSession(session) + number;
      SlotSet slots = number < schedule.getBarCount(session) ? slotsByBar.remove(bar) : null;
      if (slots != null && bar >= firstBar) {
        consumer.accept(slots, bar);
      }
    }
  }
}
