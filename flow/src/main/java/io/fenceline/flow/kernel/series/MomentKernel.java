package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.operator.Options;

/** The reductions whose state is the {@link Moments} of all their arguments. */
public abstract class MomentKernel implements ReductionKernel {
  private final int horizon;
  private Moments moments = new Moments(0);

  /** Each observation pairs the first argument with the others of {@code horizon} bars before. */
  private MomentKernel(int horizon) {
    this.horizon = horizon;
  }

  public static MomentKernel forStatistic(MomentStatistic statistic) {
    return new MomentKernel(0) {
      @Override
      public void finishValues(double[][] state, History history, double[] result, int count) {
        Moments layout = getMoments(history.getArgumentCount());
        for (int index = 0; index < count; index++) {
          result[index] = statistic.computeValue(layout, state, index);
        }
      }
    };
  }

  public static MomentKernel forForecast(Options options) {
    return new MomentKernel(options.getInt("horizon")) {
      @Override
      public void finishValues(double[][] state, History history, double[] result, int count) {
        var regression = new Regression(getMoments(history.getArgumentCount()), options);
        double[][] current = history.getRows(0);
        for (int index = 0; index < count; index++) {
          regression.fitSample(state, index);
          result[index] = regression.predictValue(current, index);
        }
      }
    };
  }

  final Moments getMoments(int argumentCount) {
    if (moments.getVariableCount() != argumentCount) {
      moments = new Moments(argumentCount);
    }
    return moments;
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return getMoments(argumentCount).getComponentCount();
  }

  @Override
  public void initializeState(History history, double[][] state, int count) {
    getMoments(history.getArgumentCount()).initializeState(history.getRows(horizon), state, count);
  }

  @Override
  public void mergeStates(double[][] state, double[][] newer, int newerBarCount, int count) {
    moments.mergeStates(state, newer, count);
  }
}
