package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import java.util.Arrays;

/** What the nodes of one {@link NodeGraph} share. Not thread-safe. */
final class GraphContext {
  final Schedule schedule;
  final BarSource source;
  final KeySlots keys;
  final Selection selection = new Selection();
  private double[] nullRow = {};

  GraphContext(Schedule schedule, BarSource source) {
    this.schedule = schedule;
    this.source = source;
    this.keys = new KeySlots(source);
  }

  /** Takes over new keys, and returns whether rows must become wider. */
  boolean updateKeys() {
    keys.updateKeys();
    if (nullRow.length == keys.getWidth()) {
      return false;
    }
    selection.setWidth(keys.getWidth());
    nullRow = new double[keys.getWidth()];
    Arrays.fill(nullRow, Double.NaN);
    return true;
  }

  double[] getNullRow() {
    return nullRow;
  }
}
