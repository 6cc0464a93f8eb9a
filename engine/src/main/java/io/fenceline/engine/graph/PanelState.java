package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The pooled forecast: merges the moments of each bar's cross-section, from the oldest bar on. */
final class PanelState extends DerivedState {

  private final Lookback lookback;
  private final Moments moments;
  private final Regression.Model model;
  private final Workspace workspace = Workspace.createScalar();
  private final NavigableMap<Long, double[]> statesByBar = new TreeMap<>();

  PanelState(NodeSpec spec, Options options) {
    super(spec);
    lookback = Lookback.of(options);
    moments = new Moments(arguments.length);
    model = Regression.Model.of(options);
  }

  @Override
  void invalidateCaches() {
    forEachChangedObservation(lookback.horizon(), (_, bar) -> statesByBar.remove(bar));
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    statesByBar.headMap(bar - retention - lookback.barCount()).clear();
    double[] merged = new double[moments.getComponentCount()];
    for (long each = bar - lookback.barCount() + 1; each <= bar; each++) {
      moments.mergeSample(merged, statesByBar.computeIfAbsent(each, this::summarizeBar));
    }
    double[][] state = Moments.createState(merged);
    if (state[0][0] < lookback.minCount()) {
      Arrays.fill(result, Double.NaN);
    } else {
      new Regression(model, moments, state, workspace)
          .predictFromFirstSample(getKeyRows(bar, 0), result, result.length);
    }
  }

  private double[] summarizeBar(long bar) {
    context.members.setRows(getKeyRows(bar, lookback.horizon()));
    return moments.summarizeSample(context.members.gatherAllValues(), context.members.getCount());
  }
}
