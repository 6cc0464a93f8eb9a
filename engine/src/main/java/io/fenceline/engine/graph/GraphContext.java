package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.IndexSorter;
import java.util.HashMap;
import java.util.Map;

/** What the nodes of one {@link NodeGraph} share. Not thread-safe. */
final class GraphContext {
  final Schedule schedule;
  final BarSource source;
  final KeySlots keys;
  final KeyCodes keyCodes;
  final Members members;
  final Sessions sessions;

  /** The selection of the nodes that have a value for each key. */
  final Selection keySelection = new Selection(0);

  /** The selection of the global nodes, whose rows have one element. */
  final Selection globalSelection = new Selection(1);

  /** The scratch rows of one group's members. */
  final Selection memberSelection = new Selection(0);

  final IndexSorter sorter = new IndexSorter();
  final CellList cells = new CellList();
  final CellList cellBatch = new CellList();
  final ActiveSlots activeSlots = new ActiveSlots();
  final UsedSlots usedSlots = new UsedSlots();
  final Map<SharedSlopes.Key, SharedSlopes> sharedSlopes = new HashMap<>();

  private int[] positionsBySlot = {};

  GraphContext(Schedule schedule, BarSource source) {
    this.schedule = schedule;
    this.source = source;
    this.keys = new KeySlots(source);
    keyCodes = new KeyCodes(source, keys);
    members = new Members(keys, memberSelection);
    sessions = new Sessions(schedule);
  }

  /** Takes over new keys, and returns whether rows must become wider. */
  boolean updateKeys() {
    keys.updateKeys();
    if (keySelection.getWidth() == keys.getWidth()) {
      return false;
    }
    keySelection.setWidth(keys.getWidth());
    memberSelection.setWidth(keys.getWidth());
    return true;
  }

  /** Returns scratch memory for {@link CellList#alignCells}. */
  int[] getPositionsBySlot() {
    if (positionsBySlot.length < keys.getWidth()) {
      positionsBySlot = new int[keys.getWidth()];
    }
    return positionsBySlot;
  }

  void clearSharedSlopes() {
    sharedSlopes.values().forEach(SharedSlopes::clear);
  }

  void releaseRows() {
    keySelection.releaseRows();
    globalSelection.releaseRows();
    memberSelection.releaseRows();
  }
}
