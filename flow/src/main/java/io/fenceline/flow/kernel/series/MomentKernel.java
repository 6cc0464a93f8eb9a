package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.CompleteMoments;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.operator.Options;
import java.util.ArrayList;
import java.util.List;

/** The reductions whose state is the {@link Moments} of all their arguments. */
public abstract class MomentKernel implements ReductionKernel {
  private Moments moments = new Moments(0);

  private MomentKernel() {}

  public static MomentKernel forStatistic(MomentStatistic statistic) {
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return statistic.computeValues(state, workspace);
      }
    };
  }

  public static MomentKernel forForecast(Options options) {
    var model = Regression.Model.of(options);
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return new Regression(model, new Moments(history.getArgumentCount()), state, workspace)
            .predictForEachSample(history.getRows(0));
      }
    };
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return new Moments(argumentCount).getComponentCount();
  }

  @Override
  public void mergeStates(
      double[][] state, double[][] newer, int newerBarCount, Workspace workspace) {
    updateLayout(state);
    moments.adoptPivots(state, newer, workspace.getCount());
    if (newerBarCount == 1) {
      moments.addObservations(state, newer, workspace);
    } else {
      moments.mergeStates(state, newer, workspace);
    }
  }

  @Override
  public double[][] mergeParts(PartState[] parts, boolean skipsNulls, Workspace workspace) {
    if (skipsNulls) {
      return ReductionKernel.super.mergeParts(parts, true, workspace);
    }
    updateLayout(parts[0].components());
    var merged = new CompleteMoments(moments, parts[0].components(), workspace);
    List<double[][]> bars = new ArrayList<>(CompleteMoments.MAX_OBSERVATION_COUNT);
    for (int index = 1; index < parts.length; index++) {
      PartState part = parts[index];
      if (part.barCount() > 1) {
        merged.mergeState(part.components(), part.barCount());
        continue;
      }
      bars.add(part.components());
      if (bars.size() == CompleteMoments.MAX_OBSERVATION_COUNT
          || index == parts.length - 1
          || parts[index + 1].barCount() > 1) {
        merged.addObservations(bars);
        bars.clear();
      }
    }
    return merged.finishState(workspace.getConstantRow(PartState.countBars(parts)));
  }

  private void updateLayout(double[][] state) {
    while (moments.getComponentCount() < state.length) {
      moments = new Moments(moments.variableCount() + 1);
    }
  }
}
