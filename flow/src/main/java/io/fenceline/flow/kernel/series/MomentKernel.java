package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.NoiseFloor;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.operator.Options;

/** The reductions whose state is the {@link Moments} of all their arguments. */
public abstract class MomentKernel implements ReductionKernel {

  private static final MomentMerger MERGER = new MomentMerger();

  private MomentKernel() {}

  public static MomentKernel forStatistic(MomentStatistic statistic) {
    return forStatistic(statistic, Options.NONE);
  }

  public static MomentKernel forStatistic(MomentStatistic statistic, Options options) {
    boolean hasNoiseFloor = NoiseFloor.isApplied(options);
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return statistic.computeValues(state, workspace, hasNoiseFloor);
      }
    };
  }

  /** With the option {@code i}, the kernel gives that coefficient. */
  public static MomentKernel forForecast(Options options) {
    var model = Regression.Model.of(options);
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        var fit = new Regression(model, new Moments(history.getArgumentCount()), state, workspace);
        return options.contains("i")
            ? fit.computeCoefficients(options.getInt("i"))
            : fit.predictForEachSample(history.getRows(0));
      }
    };
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return new Moments(argumentCount).getComponentCount();
  }

  @Override
  public boolean readsBarsInPlace(int argumentCount) {
    return argumentCount <= 2;
  }

  /**
   * The shift is 0. It changes a product only beside an infinite sum, which makes it null later.
   */
  @Override
  public boolean keepsFirstState() {
    return true;
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(MomentMerger.class);
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    MERGER.mergeParts(parts, skipsNulls, state, start, end);
  }
}
