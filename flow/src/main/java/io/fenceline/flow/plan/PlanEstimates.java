package io.fenceline.flow.plan;

import io.fenceline.flow.kernel.Moments;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The evaluator's memory and CPU models, for admission and task sizing. No result depends on them.
 * The operator benchmark prints both beside its measurements.
 */
final class PlanEstimates {
  /** Assembling, encoding and hashing. */
  private static final int OUTPUT_VALUE_NANOS = 12;

  /** The bars that a typical window revises. After a cross-section, all their keys change. */
  private static final int REVISED_BAR_COUNT = 24;

  // The time of a bar in a warm-up, over that of a new bar: if it needs a value, and if a lookback
  // only reads it.
  private static final double RETAINED_BAR_FRACTION = 0.7;
  private static final double REACHED_BAR_FRACTION = 0.1;

  /** The scratch rows, key order and result rows that every evaluator has. */
  private static final int FIXED_ROW_COUNT = 24;

  /** An array's header, and the set of its changed slots without their list. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  /** A value, and its share of the list of changed slots. */
  private static final int CELL_BYTES = Double.BYTES + 1;

  // Storing and merging one component of a panel's moments of one bar, whatever the key count.
  private static final int PANEL_COMPONENT_BYTES = 40;
  private static final int PANEL_COMPONENT_NANOS = 2;

  /** A task holds two blocks of each aggregate. The smallest has one bar, and a table of keys. */
  private static final int BLOCK_ROW_COUNT = 3;

  private PlanEstimates() {}

  static long estimateMemoryBytes(Plan plan, long keyCount) {
    long scratchRowCount =
        plan.getNodes().stream()
            .mapToLong(node -> NodeDemand.estimateDemand(node, 1).scratchRowCount())
            .max()
            .orElse(0);
    int leafCount = plan.getAggregates().size() + plan.listColumnIds().size();
    long rowCount =
        FIXED_ROW_COUNT
            + 2L * plan.getOutputs().size()
            + scratchRowCount
            + (long) BLOCK_ROW_COUNT * leafCount;
    return rowCount * getRowBytes(keyCount)
        + Arrays.stream(estimateNodeBytes(plan, keyCount)).sum();
  }

  static long[] estimateNodeBytes(Plan plan, long keyCount) {
    int[] retentions = Retentions.computeRetentions(plan);
    RowStorage[] storage = RowStorage.chooseStorage(plan);
    BitSet periodicIds = BarDemand.findPeriodicNodes(plan);
    long[] byteCounts = new long[retentions.length];
    for (int id = 0; id < retentions.length; id++) {
      NodeDemand demand = NodeDemand.estimateDemand(plan.getNodes().get(id), retentions[id]);
      long rowBytes = getRowBytes(plan.getTyping(id).global() ? 1 : keyCount);
      int period = periodicIds.get(id) ? plan.getSchedule().getMaxBarsPerWindow() : 1;
      long storedRowCount =
          switch (storage[id]) {
            case STORED -> retentions[id] / period + 1L;
            case RANKED -> 1 + retentions[id] / (2 * keyCount > Character.MAX_VALUE ? 2 : 4);
            case SHIFTED, INLINED -> 1;
          };
      byteCounts[id] =
          (storedRowCount + demand.cachedRowCount()) * rowBytes
              + countCopiedRows(plan, id, retentions[id]) * getRowBytes(keyCount)
              + (retentions[id] + plan.getReach(id) + 1L)
                  * countPanelComponents(plan, id)
                  * PANEL_COMPONENT_BYTES;
    }
    return byteCounts;
  }

  static long estimateWindowCost(Plan plan, long keyCount) {
    long rowCount = plan.isSummary() ? 1 : keyCount;
    return rowCount * plan.getOutputs().size() * OUTPUT_VALUE_NANOS
        + (long) Arrays.stream(estimateNodeNanos(plan, keyCount)).sum();
  }

  static double[] estimateNodeNanos(Plan plan, long keyCount) {
    return estimateNodeNanos(plan, keyCount, true);
  }

  private static double[] estimateNodeNanos(Plan plan, long keyCount, boolean hasRevisions) {
    double[] nanos = new double[plan.getNodes().size()];
    long barsPerWindow = plan.getSchedule().getMaxBarsPerWindow();
    int[] retentions = Retentions.computeRetentions(plan);

    BitSet periodicIds = BarDemand.findPeriodicNodes(plan);
    for (int id = 0; id < retentions.length; id++) {
      Node node = plan.getNodes().get(id);
      NodeDemand demand = NodeDemand.estimateDemand(node, 0);
      boolean readsAllKeys = node instanceof Node.CrossSection || node instanceof Node.Panel;

      long valueCount = periodicIds.get(id) ? 1 : Math.min(barsPerWindow, plan.getHistory(id) + 1L);
      nanos[id] +=
          (double) valueCount
              * plan.getReach(id)
              * countPanelComponents(plan, id)
              * PANEL_COMPONENT_NANOS;
      // A new bar that only the node's lookback reads costs about half as much as one with a value.
      double keyNanos =
          (valueCount + Math.min(barsPerWindow - valueCount, plan.getReach(id)) / 2.0)
              * demand.barNanos();
      if (hasRevisions) {
        keyNanos +=
            estimateRevisionNanos(plan, id, demand, periodicIds.get(id) ? 0 : retentions[id]);
      }
      nanos[id] += keyNanos * (plan.getTyping(id).global() && !readsAllKeys ? 1 : keyCount);
      if (node instanceof Node.TableCall) {
        nanos[id] += NodeDemand.TABLE_CALL_NANOS * keyNanos / demand.barNanos();
      }
    }
    return nanos;
  }

  static long estimateWarmUpCost(Plan plan, long keyCount) {
    int[] retentions = Retentions.computeRetentions(plan);
    double[] stepNanos = estimateNodeNanos(plan, keyCount);
    double[] unrevisedNanos = estimateNodeNanos(plan, keyCount, false);
    double nanos = 0;
    for (int id = 0; id < retentions.length; id++) {
      // A node under a release visits each step of the release's history.
      nanos +=
          stepNanos[id] * Math.max(0, plan.getHistory(id) - retentions[id])
              + unrevisedNanos[id]
                  * (RETAINED_BAR_FRACTION * retentions[id]
                      + REACHED_BAR_FRACTION * plan.getReach(id));
    }
    return (long) (nanos / plan.getSchedule().getMaxBarsPerWindow());
  }

  /** Returns the time that the revisions of one window take, for each key. */
  private static double estimateRevisionNanos(Plan plan, int id, NodeDemand demand, int retention) {
    if (plan.getRevisions(id) == Revisions.NONE) {
      return 0;
    }
    Node node = plan.getNodes().get(id);
    int barCount = Math.min(retention, REVISED_BAR_COUNT);
    boolean changesAllKeys =
        node.arguments().stream()
            .anyMatch(argument ->
                plan.getRevisions(argument) == Revisions.DENSE
                    || (plan.getRevisions(argument) == Revisions.SPARSE
                        && plan.getTyping(argument).global()));
    if (changesAllKeys) {
      // A reduction also merges the revised bars of its own lookback again.
      return (barCount + Math.min(plan.getReach(id), 2 * REVISED_BAR_COUNT) / 8.0)
          * demand.barNanos();
    }
    if (node.readsOtherKeys() && !Revisions.isCondition(node)) {
      return Math.min(retention + plan.getReach(id), REVISED_BAR_COUNT)
          * demand.sparseRevisionNanos();
    }
    // A revised key changes every later bar that a lookback reaches.
    return plan.getReach(id) == 0
        ? barCount * demand.barNanos() / REVISED_BAR_COUNT
        : (0.5 + barCount / 8.0) * demand.barNanos();
  }

  private static long countCopiedRows(Plan plan, int nodeId, int retention) {
    return plan.getNodes().get(nodeId) instanceof Node.Panel panel
        ? (retention + plan.getReach(nodeId) + 1L)
            * RowStorage.findCopiedArguments(plan, panel).cardinality()
        : 0;
  }

  /** Returns 0 unless the node is a panel. */
  private static int countPanelComponents(Plan plan, int nodeId) {
    return plan.getNodes().get(nodeId) instanceof Node.Panel panel
        ? new Moments(panel.arguments().size()).getComponentCount()
        : 0;
  }

  private static long getRowBytes(long width) {
    return ROW_OVERHEAD_BYTES + width * CELL_BYTES;
  }
}
