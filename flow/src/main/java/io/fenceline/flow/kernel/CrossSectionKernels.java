package io.fenceline.flow.kernel;

import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.kernel.CrossSectionKernel.Transform;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;

/** Creates the cross-sectional kernels. Every reduction runs in key order. */
public final class CrossSectionKernels {
  private CrossSectionKernels() {}

  public static Statistic createReduction(DoubleBinaryOperator combiner) {
    return (members, count) -> Arrays.stream(members[0], 0, count).reduce(combiner).orElseThrow();
  }

  /** Sums the differences from the first member, so that the mean of equal values is exact. */
  public static double computeMean(double[][] members, int count) {
    double[] x = members[0];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += x[index] - x[0];
    }
    return x[0] + sum / count;
  }

  public static Statistic createMomentStatistic(MomentStatistic statistic) {
    Moments moments = statistic.createMoments();
    return (members, count) ->
        statistic.computeValue(moments, moments.summarizeSample(members, count), 0);
  }

  public static Statistic createQuantile(Options options) {
    return (members, count) ->
        OrderStatistics.computeQuantile(members[0], count, options.getDouble("q"));
  }

  public static Statistic createSlope(Options options) {
    return (members, count) -> fitRegression(members, count, options).getSlope(options.getInt("i"));
  }

  public static Transform createResidual(Options options) {
    return (members, result, count) -> {
      Regression regression = fitRegression(members, count, options);
      for (int index = 0; index < count; index++) {
        result[index] = members[0][index] - regression.predictValue(members, index);
      }
    };
  }

  private static Regression fitRegression(double[][] members, int count, Options options) {
    var moments = new Moments(members.length);
    var regression = new Regression(moments, options);
    regression.fitSample(moments.summarizeSample(members, count), 0);
    return regression;
  }

  /** Subtracts the mean, and divides by the standard deviation if {@code isScaled}. */
  public static Transform createCentering(boolean isScaled) {
    var moments = new Moments(1);
    return (members, result, count) -> {
      double[][] state = moments.summarizeSample(members, count);
      double scale = isScaled ? MomentStatistic.DEVIATION.computeValue(moments, state, 0) : 1;
      double[] x = members[0];
      double first = x[0];
      double centeredFirst = moments.centerValue(state, 0, 0, first);
      for (int index = 0; index < count; index++) {
        result[index] = (x[index] - first + centeredFirst) / scale;
      }
    };
  }

  public static Transform createRank() {
    return (members, result, count) -> {
      double[] x = members[0];
      int[] order = OrderStatistics.sortIndexesDescending(x, count);
      for (int start = 0, end = 0; start < count; start = end) {
        while (end < count && x[order[end]] == x[order[start]]) {
          end++;
        }
        double rank = (count - (start + end - 1) / 2.0) / count;
        for (int position = start; position < end; position++) {
          result[order[position]] = rank;
        }
      }
    };
  }

  public static Transform createTop(Options options) {
    int n = options.getInt("n");
    return (members, result, count) -> {
      int[] order = OrderStatistics.sortIndexesDescending(members[0], count);
      for (int position = 0; position < count; position++) {
        result[order[position]] = position < n ? 1 : 0;
      }
    };
  }
}
