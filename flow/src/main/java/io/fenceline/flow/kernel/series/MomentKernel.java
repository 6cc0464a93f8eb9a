package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.CompleteObservations;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.operator.Options;
import java.util.List;

/** The reductions whose state is the {@link Moments} of all their arguments. */
public abstract class MomentKernel implements ReductionKernel {
  private final boolean skipsNulls;
  private Moments moments = new Moments(0);

  private MomentKernel(Options options) {
    skipsNulls = Lookback.of(options).skipsNulls();
  }

  public static MomentKernel forStatistic(MomentStatistic statistic, Options options) {
    return new MomentKernel(options) {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return statistic.computeValues(state, workspace);
      }
    };
  }

  public static MomentKernel forForecast(Options options) {
    var model = Regression.Model.of(options);
    return new MomentKernel(options) {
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
    if (skipsNulls) {
      moments.adoptPivots(state, newer, workspace.getCount());
    }
    if (newerBarCount == 1) {
      moments.addObservations(state, newer, workspace);
    } else {
      moments.mergeStates(state, newer, workspace);
    }
  }

  @Override
  public void mergeBars(double[][] state, List<double[][]> bars, Workspace workspace) {
    updateLayout(state);
    CompleteObservations.addObservations(moments, state, bars, workspace.getCount());
  }

  private void updateLayout(double[][] state) {
    while (moments.getComponentCount() < state.length) {
      moments = new Moments(moments.variableCount() + 1);
    }
  }
}
