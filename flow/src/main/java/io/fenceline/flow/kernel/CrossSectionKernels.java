package io.fenceline.flow.kernel;

import io.fenceline.flow.kernel.CrossSectionKernel.Sorted;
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

  public static Sorted createQuantile(Options options) {
    var quantile = new Quantile(options.getDouble("q"));
    Statistic statistic =
        (members, _, count) ->
            quantile.interpolateValues(
                members[0][count - 1 - quantile.getLowPosition(count)],
                members[0][count - 1 - quantile.getHighPosition(count)],
                count);
    return new Sorted(statistic);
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

  public static Sorted createRank() {
    return new Sorted((Transform) CrossSectionKernels::assignRanks);
  }

  private static void assignRanks(double[][] members, double[] result, int count) {
    double divisor = count;
    for (int index = 0; index < count; index++) {
      result[index] = (divisor - index) / divisor;
    }
    double[] x = members[0];
    for (int start = findTie(x, 0, count), end; start < count; start = findTie(x, end, count)) {
      end = start + 2;
      while (end < count && x[end] == x[start]) {
        end++;
      }
      Arrays.fill(result, start, end, (count - 0.5 * (start + end - 1)) / count);
    }
  }

  /** Returns the first index whose value equals the next one, or else {@code count}. */
  private static int findTie(double[] x, int start, int count) {
    for (int index = start; index < count - 1; index++) {
      if (x[index] <= x[index + 1]) {
        return index;
      }
    }
    return count;
  }

  public static Sorted createTop(Options options) {
    int n = options.getInt("n");
    Transform transform =
        (_, result, count) -> {
          Arrays.fill(result, 0, count, 0);
          Arrays.fill(result, 0, Math.min(n, count), 1);
        };
    return new Sorted(transform);
  }
}
