package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.MomentMerger;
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
  private final Members members = new Members(context);
  private final Lookback lookback;
  private final Moments moments;
  private final Regression.Model model;
  private final Workspace workspace = Workspace.createScalar();
  private final NavigableMap<Long, double[][]> statesByBar = new TreeMap<>();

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
    var merger = new MomentMerger(new double[moments.getComponentCount()][1], true, workspace);
    for (long each = bar - lookback.barCount() + 1; each <= bar; each++) {
      merger.mergeState(statesByBar.computeIfAbsent(each, this::summarizeBar));
    }
    double[][] state = merger.getState();
    if (state[0][0] < lookback.minCount()) {
      Arrays.fill(result, Double.NaN);
    } else {
      new Regression(model, moments, state, workspace)
          .predictFromFirstSample(getKeyRows(bar, 0), result, result.length);
    }
  }

  private double[][] summarizeBar(long bar) {
    double[][] rows = getKeyRows(bar, lookback.horizon());
    members.updateMembers(rows);
    return moments.summarizeSample(
        members.gatherValues(rows, Members.SINGLE_GROUP),
        members.getSlots(Members.SINGLE_GROUP).size());
  }
}
