package io.fenceline.flow.kernel;

import io.fenceline.flow.kernel.CrossSectionKernel.Fit;
import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.operator.Options;

/** Creates the cross-sectional kernels. A reduction's order depends only on the members' order. */
public final class CrossSectionKernels {
  private CrossSectionKernels() {}

  public static Statistic createSum() {
    return (members, count) -> Rows.computeSum(members[0], count);
  }

  /** Sums the differences from the first member, so that the mean of equal values is exact. */
  public static Statistic createMean() {
    return (members, count) -> {
      double first = members[0][0];
      Rows.subtractValue(members[0], first, count);
      return first + Rows.computeSum(members[0], count) / count;
    };
  }

  /** Returns the maximum for a {@code sign} of 1, and the minimum for -1. */
  public static Statistic createExtreme(double sign) {
    return (members, count) -> {
      double[] x = members[0];
      double max = Double.NEGATIVE_INFINITY;
      for (int index = 0; index < count; index++) {
        max = Math.max(max, sign * x[index]);
      }
      return sign * max;
    };
  }

  public static Statistic createMomentStatistic(MomentStatistic statistic) {
    return createMomentStatistic(statistic, Options.NONE);
  }

  public static Statistic createMomentStatistic(MomentStatistic statistic, Options options) {
    boolean hasNoiseFloor = NoiseFloor.isApplied(options);
    return (members, count) -> {
      double[][] state =
          Moments.createState(new Moments(members.length).summarizeSample(members, count));
      return statistic.computeValues(state, Workspace.createScalar(), hasNoiseFloor)[0];
    };
  }

  public static Statistic createQuantile(Options options) {
    var quantile = new Quantile(options.getDouble("q"));
    return (members, count) -> {
      int low = quantile.getLowPosition(count);
      int high = quantile.getHighPosition(count);
      OrderStatistics.sortPositions(members[0], count, low, high + 1);
      return quantile.interpolateValues(members[0][low], members[0][high], count);
    };
  }

  public static Fit createResidual(Options options) {
    var model = Regression.Model.of(options);
    return (members, count) -> fitRegression(model, members, count)::computeResiduals;
  }

  static Regression fitRegression(Regression.Model model, double[][] members, int count) {
    var moments = new Moments(members.length);
    return new Regression(
        model,
        moments,
        Moments.createState(moments.summarizeSample(members, count)),
        Workspace.createScalar());
  }

  /** Subtracts the mean, and divides by the standard deviation if {@code isScaled}. */
  public static Fit createCentering(boolean isScaled, Options options) {
    boolean hasNoiseFloor = NoiseFloor.isApplied(options);
    var moments = new Moments(1);
    Workspace workspace = Workspace.createScalar();
    return (members, memberCount) -> {
      double[][] state = Moments.createState(moments.summarizeSample(members, memberCount));
      double scale =
          isScaled
              ? MomentStatistic.DEVIATION.computeValues(state, workspace, hasNoiseFloor)[0]
              : 1;
      double meanOffset = moments.computeMeanOffsets(state, 0, workspace)[0];
      double pivot = moments.getPivots(state, 0)[0];
      return (arguments, result, count) -> {
        double[] x = arguments[0];
        for (int index = 0; index < count; index++) {
          result[index] = Nulls.toFiniteOrNull((x[index] - pivot - meanOffset) / scale);
        }
      };
    };
  }
}
