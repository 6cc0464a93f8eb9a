package io.fenceline.flow.kernel;

import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.kernel.CrossSectionKernel.Transform;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;

/** Creates the cross-sectional kernels. A reduction's order depends only on the members' order. */
public final class CrossSectionKernels {
  private CrossSectionKernels() {}

  public static Statistic createSum() {
    return (members, _, count) -> Rows.computeSum(members[0], count);
  }

  /** Sums the differences from the first member, so that the mean of equal values is exact. */
  public static Statistic createMean() {
    return (members, _, count) -> {
      double first = members[0][0];
      Rows.subtractValue(members[0], first, count);
      return first + Rows.computeSum(members[0], count) / count;
    };
  }

  /** Returns the maximum for a {@code sign} of 1, and the minimum for -1. */
  public static Statistic createExtreme(double sign) {
    return (members, _, count) -> {
      double[] x = members[0];
      double max = Double.NEGATIVE_INFINITY;
      for (int index = 0; index < count; index++) {
        max = Math.max(max, sign * x[index]);
      }
      return sign * max;
    };
  }

  public static Statistic createMomentStatistic(MomentStatistic statistic) {
    return (members, scratch, count) -> {
      double[][] state = new Moments(members.length).summarizeSample(members, scratch, count);
      return statistic.computeValues(state, Workspace.createScalar())[0];
    };
  }

  public static Statistic createQuantile(Options options) {
    var quantile = new Quantile(options.getDouble("q"));
    var sorter = new IndexSorter();
    return (members, _, count) -> {
      double[] x = members[0];
      int[] order = sorter.sortDescending(x, count);
      return quantile.interpolateValues(
          x[order[count - 1 - quantile.getLowPosition(count)]],
          x[order[count - 1 - quantile.getHighPosition(count)]],
          count);
    };
  }

  public static Statistic createSlope(Options options) {
    var model = Regression.Model.of(options);
    int position = options.getInt("i");
    return (members, scratch, count) ->
        fitRegression(model, members, scratch, count).getSlope(position);
  }

  public static Transform createResidual(Options options) {
    var model = Regression.Model.of(options);
    return (members, result, count) ->
        fitRegression(model, members, result, count).computeResiduals(members, result, count);
  }

  private static Regression fitRegression(
      Regression.Model model, double[][] members, double[] scratch, int count) {
    var moments = new Moments(members.length);
    return new Regression(
        model, moments, moments.summarizeSample(members, scratch, count), Workspace.createScalar());
  }

  /** Subtracts the mean, and divides by the standard deviation if {@code isScaled}. */
  public static Transform createCentering(boolean isScaled) {
    var moments = new Moments(1);
    Workspace workspace = Workspace.createScalar();
    return (members, result, count) -> {
      double[][] state = moments.summarizeSample(members, result, count);
      double scale = isScaled ? MomentStatistic.DEVIATION.computeValues(state, workspace)[0] : 1;
      double meanOffset = moments.computeMeanOffsets(state, 0, workspace)[0];
      double[] deviations = members[0];
      for (int index = 0; index < count; index++) {
        result[index] = (deviations[index] - meanOffset) / scale;
      }
    };
  }

  public static Transform createRank() {
    var sorter = new IndexSorter();
    return (members, result, count) ->
        assignRanks(members[0], sorter.sortDescending(members[0], count), result, count);
  }

  private static void assignRanks(double[] x, int[] order, double[] result, int count) {
    for (int start = 0, end; start < count; start = end) {
      double value = x[order[start]];
      end = start + 1;
      while (end < count && x[order[end]] == value) {
        end++;
      }
      double rank = (count - 0.5 * (start + end - 1)) / count;
      result[order[start]] = rank;
      for (int position = start + 1; position < end; position++) {
        result[order[position]] = rank;
      }
    }
  }

  public static Transform createTop(Options options) {
    int n = options.getInt("n");
    var sorter = new IndexSorter();
    return (members, result, count) -> {
      int[] order = sorter.sortDescending(members[0], count);
      Arrays.fill(result, 0, count, 0);
      for (int position = 0; position < Math.min(n, count); position++) {
        result[order[position]] = 1;
      }
    };
  }
}
