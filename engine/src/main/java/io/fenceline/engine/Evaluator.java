package io.fenceline.engine;

import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.Plan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stage 2: turns a source's versioned bars into window results. Batch, replay and live runs differ
 * only in their {@link BarSource}.
 *
 * <p>Invariant: a result does not depend on which windows were evaluated before it. After an
 * exception the evaluator must be discarded. Not thread-safe.
 */
public final class Evaluator {
  private final Plan plan;
  private final BarSource source;
  private final NodeGraph graph;
  private final List<String> columnNames;
  private final List<byte[]> encodedKeys = new ArrayList<>();
  private int[] rowSlots;
  private ResultKeys rowKeys;

  public Evaluator(Plan plan, BarSource source) {
    this.plan = plan;
    this.source = source;
    graph = new NodeGraph(plan, source);
    columnNames = plan.getOutputNames();
    rowKeys = ResultKeys.of(plan.isSummary() ? List.of("") : List.of());
    rowSlots = new int[rowKeys.getCount()];
  }

  /** Evaluates {@code window}, which must be later than the previous call's. */
  public WindowResult evaluateWindow(long window) {
    Schedule schedule = plan.getSchedule();
    graph.advanceTo(schedule.getLastBarOfWindow(window));
    if (!plan.isSummary()) {
      updateRowKeys(selectRowSlots());
    }
    double[][] columns =
        plan.getOutputs().stream()
            .map(output -> gatherColumn(graph.getRow(output.node())))
            .toArray(double[][]::new);
    return new WindowResult(
        window,
        schedule.getWindowEnd(window),
        schedule.getAsOfTime(window),
        columnNames,
        rowKeys,
        columns);
  }

  private int[] selectRowSlots() {
    double[][] keyBoundRows =
        plan.getOutputs().stream()
            .filter(output -> plan.getTyping(output.node()).keyBound())
            .map(output -> graph.getRow(output.node()))
            .toArray(double[][]::new);
    double[] filter =
        plan.getFilter().isPresent() ? graph.getRow(plan.getFilter().getAsInt()) : null;
    int[] slots = new int[graph.getSortedSlots().length];
    int rowCount = 0;
    for (int slot : graph.getSortedSlots()) {
      if (hasValue(keyBoundRows, slot) && (filter == null || Math.abs(filter[slot]) > 0)) {
        slots[rowCount++] = slot;
      }
    }
    return Arrays.copyOf(slots, rowCount);
  }

  private static boolean hasValue(double[][] rows, int slot) {
    for (double[] row : rows) {
      if (!Double.isNaN(row[slot])) {
        return true;
      }
    }
    return false;
  }

  private void updateRowKeys(int[] slots) {
    if (Arrays.equals(slots, rowSlots)) {
      return;
    }
    while (encodedKeys.size() < source.getKeyCount()) {
      encodedKeys.add(ResultKeys.encodeKey(source.getKey(encodedKeys.size())));
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(Arrays.stream(slots).map(slot -> encodedKeys.get(slot).length).sum());
    for (int slot : slots) {
      bytes.put(encodedKeys.get(slot));
    }
    rowSlots = slots;
    rowKeys = new ResultKeys(bytes.array(), slots.length);
  }

  private double[] gatherColumn(double[] row) {
    double[] column = new double[rowSlots.length];
    for (int index = 0; index < column.length; index++) {
      column[index] = WindowResult.canonicalizeValue(row[rowSlots[index]]);
    }
    return column;
  }
}
