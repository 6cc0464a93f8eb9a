package io.fenceline.engine;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Copies the states of a graph into a checkpoint, which depends on none of its slot numbers. */
final class StateCopier {
  private StateCopier() {}

  /** The graph must be at the last bar of {@code window}. */
  static Checkpoint copyStates(Plan plan, NodeGraph graph, BarSource source, long window) {
    long lastBar = plan.getSchedule().getLastBarOfWindow(window);
    Map<Integer, List<double[]>> rowsById = new LinkedHashMap<>();
    for (int id : plan.getStateIds()) {
      rowsById.put(
          id,
          IntStream.rangeClosed(0, plan.getHistory(id))
              .mapToObj(age -> graph.getRow(id, lastBar - age))
              .toList());
    }
    var usedSlots = new BitSet();
    rowsById.forEach((id, rows) -> {
      if (!plan.getTyping(id).global()) {
        rows.forEach(row -> markValues(row, usedSlots));
      }
    });
    int[] keySlots = Arrays.stream(graph.getSortedSlots()).filter(usedSlots::get).toArray();
    List<List<double[]>> copies = new ArrayList<>();
    rowsById.forEach((id, rows) -> {
      int[] slots = plan.getTyping(id).global() ? new int[] {0} : keySlots;
      copies.add(
          rows.stream()
              .map(row -> Arrays.stream(slots).mapToDouble(slot -> row[slot]).toArray())
              .toList());
    });
    return new Checkpoint(
        window, Arrays.stream(keySlots).mapToObj(source::getKey).toList(), copies);
  }

  private static void markValues(double[] row, BitSet slots) {
    for (int slot = slots.nextClearBit(0); slot < row.length; slot = slots.nextClearBit(slot + 1)) {
      slots.set(slot, !Double.isNaN(row[slot]));
    }
  }
}
