package io.fenceline.engine.columns;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.ColumnBuilder;
import io.fenceline.engine.columns.PartSource.StoredRows;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.graph.RowPool;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.JointParts;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes one block of a {@link Column.Purpose#JOINT} column, whose keys are the names of its
 * plan's outputs. The block exists only if its windows pass the checks of all runs.
 */
final class JointComputer {
  /** Stored rows have few widths, so that later blocks can reuse them. */
  private static final int WIDTH_UNIT = 256;

  private final Plan joint;
  private final JointParts parts;
  private final ColumnRange range;
  private final BarSource source;
  private final Runnable onWindow;
  private final Map<ContentHash, StoredRows> storedRows = new HashMap<>();

  private JointComputer(Column column, ColumnRange range, BarSource source, Runnable onWindow) {
    joint = column.fragment().plan();
    parts = requireNonNull(column.jointParts());
    this.range = range;
    this.source = source;
    this.onWindow = onWindow;
  }

  static BarBlock computeBlock(
      Column column, ColumnRange range, BarSource source, Runnable onWindow) {
    return new JointComputer(column, range, source, onWindow).evaluateParts();
  }

  private BarBlock evaluateParts() {
    List<String> names = joint.getOutputNames();
    int windowCount = Math.toIntExact(range.lastWindow() - range.firstWindow() + 1);
    double[][] results = new double[windowCount][names.size()];
    RowPool.Lease lease =
        RowPool.SHARED.openLease(Math.ceilDiv(source.getKeyCount(), WIDTH_UNIT) * WIDTH_UNIT);
    storeCommonRows(lease);
    parts.runs().forEach(run -> evaluateRun(run, names, results));
    lease.releaseRows();

    var builder =
        new ColumnBuilder(
            names.toArray(String[]::new),
            range.firstWindow(),
            windowCount,
            /* retention= */ 0,
            /* isCumulative= */ false);
    for (double[] row : results) {
      builder.addRow(row);
    }
    return builder.build();
  }

  private void storeCommonRows(RowPool.Lease lease) {
    Plan plan = parts.common();
    Schedule schedule = plan.getSchedule();
    long firstWindow = range.firstWindow();
    for (Map.Entry<ContentHash, Integer> entry : parts.histories().entrySet()) {
      // A node has a history only if each window is one bar.
      long start = Math.max(schedule.getFirstWindow(), range.firstWindow() - entry.getValue());
      storedRows.put(entry.getKey(), new StoredRows(start));
      firstWindow = Math.min(firstWindow, start);
    }
    var graph = new NodeGraph(plan, new PartSource(plan, joint, source, Map.of()));
    for (long window = firstWindow; window <= range.lastWindow(); window++) {
      graph.advanceTo(schedule.getLastBarOfWindow(window));
      for (Output output : plan.getOutputs()) {
        StoredRows stored = requireNonNull(storedRows.get(plan.getNodeHash(output.node())));
        if (window >= stored.firstWindow()) {
          boolean isGlobal = plan.getTyping(output.node()).global();
          double[] row = isGlobal ? new double[1] : lease.acquireRow();
          System.arraycopy(
              graph.getRow(output.node()), 0, row, 0, isGlobal ? 1 : source.getKeyCount());
          stored.rows().add(row);
        }
      }
      onWindow.run();
    }
    graph.releaseRows();
  }

  private void evaluateRun(JointParts.Run run, List<String> names, double[][] results) {
    Plan plan = run.plan();
    int[] indexes =
        plan.getOutputs().stream()
            .map(output -> plan.getNodeHash(output.node()).toString())
            .mapToInt(name -> Collections.binarySearch(names, name))
            .toArray();
    Map<ContentHash, StoredRows> own = new HashMap<>(storedRows);
    own.keySet().retainAll(run.storedHashes());
    try (var evaluator = new Evaluator(plan, new PartSource(plan, joint, source, own))) {
      for (int index = 0; index < results.length; index++) {
        double[][] columns = evaluator.evaluateWindow(range.firstWindow() + index).columns();
        for (int output = 0; output < indexes.length; output++) {
          results[index][indexes[output]] = columns[output][0];
        }
        onWindow.run();
      }
    }
  }
}
