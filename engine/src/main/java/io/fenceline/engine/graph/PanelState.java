package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The pooled forecast: merges the moments of each bar's cross-section, from the oldest bar on. */
final class PanelState extends DerivedState {
  private final int n;
  private final int minCount;
  private final int horizon;
  private final int history;
  private final Moments moments;
  private final Regression regression;
  private final NavigableMap<Long, double[][]> statesByBar = new TreeMap<>();

  PanelState(NodeSpec spec, Options options) {
    super(spec);
    n = options.getInt("n");
    minCount = options.getInt("min_count");
    horizon = options.getInt("horizon");
    history = spec.history();
    moments = new Moments(arguments.size());
    regression = new Regression(moments, options);
  }

  @Override
  void invalidateCaches() {
    forEachChangedObservation(horizon, (_, bar) -> statesByBar.remove(bar));
  }

  @Override
  void selectDependentSlots(BitSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    statesByBar.headMap(bar - history - n).clear();
    double[][] state = new double[moments.getComponentCount()][1];
    for (long each = bar - n + 1; each <= bar; each++) {
      long observedBar = each;
      selection.runWithScratch(() ->
          moments.mergeStates(
              state, statesByBar.computeIfAbsent(observedBar, this::summarizeBar), 1));
    }
    regression.fitSample(state, 0);
    double[][] current = getArgumentRows(bar);
    for (int slot = 0; slot < result.length; slot++) {
      result[slot] = state[0][0] < minCount ? Double.NaN : regression.predictValue(current, slot);
    }
  }

  private double[][] summarizeBar(long bar) {
    var members = new Members(getHistory(bar, Scope.ALL).getRows(horizon), selection);
    return moments.summarizeSample(
        members.values, members.collectMembers(context.keys.getSortedSlots()));
  }
}
