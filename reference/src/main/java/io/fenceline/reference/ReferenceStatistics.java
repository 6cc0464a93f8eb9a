package io.fenceline.reference;

import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Two-pass statistics of non-empty samples without nulls. */
final class ReferenceStatistics {
  private ReferenceStatistics() {}

  static double[] getColumn(List<double[]> rows, int index) {
    return rows.stream().mapToDouble(row -> row[index]).toArray();
  }

  /** Computes the statistic {@code name}, an operator's name without its prefix. */
  static double reduceRows(String name, List<double[]> rows, Options options) {
    double[] x = getColumn(rows, 0);
    if (IntStream.range(name.equals("beta") ? 1 : 0, rows.getFirst().length)
        .anyMatch(column -> isNoise(getColumn(rows, column), options))) {
      return Double.NaN;
    }
    return switch (name) {
      case "quantile" -> computeQuantile(x, options.getDouble("q"));
      case "mean" ->
          options.contains("weight") ? computeWeightedMean(x, getColumn(rows, 1)) : computeMean(x);
      case "cov" -> computeCovariance(x, getColumn(rows, 1));
      case "corr" ->
          Math.clamp(
              ReferenceElementwise.toFiniteOrNull(
                  computeCovariance(x, getColumn(rows, 1))
                      / reduceValues("std", x)
                      / reduceValues("std", getColumn(rows, 1))),
              -1,
              1);
      case "beta" ->
          computeCovariance(x, getColumn(rows, 1)) / reduceValues("var", getColumn(rows, 1));
      default -> reduceValues(name, x);
    };
  }

  /** Tells whether a call with {@code options} takes {@code x} as constant but for rounding. */
  static boolean isNoise(double[] x, Options options) {
    if (!options.contains("noise_floor")) {
      return false;
    }
    double[] centered = centerValues(x);
    return computeDotProduct(centered, centered) / x.length
        < computeMinVariance(computeMean(x), options);
  }

  static double computeMinVariance(double mean, Options options) {
    double deviation = Math.max(1e-14 * Math.abs(mean), Math.min(1e-10, 1e-6 * Math.abs(mean)));
    return options.contains("noise_floor") ? deviation * deviation : 0;
  }

  static double reduceValues(String name, double[] x) {
    return switch (name) {
      case "sum" -> Arrays.stream(x).sum();
      case "product" -> Arrays.stream(x).reduce(1, (left, right) -> left * right);
      case "mean" -> computeMean(x);
      case "min" -> Arrays.stream(x).min().orElseThrow();
      case "max" -> Arrays.stream(x).max().orElseThrow();
      case "count" -> x.length;
      case "var" -> computeCovariance(x, x);
      case "std" -> Math.sqrt(computeCovariance(x, x));
      case "skew" -> {
        double n = x.length;
        yield n < 3 ? Double.NaN : computeStandardMoment(x, 3) * Math.sqrt(n * (n - 1)) / (n - 2);
      }
      case "kurtosis" -> {
        double n = x.length;
        yield n < 4
            ? Double.NaN
            : ((n + 1) * (computeStandardMoment(x, 4) - 3) + 6) * (n - 1) / ((n - 2) * (n - 3));
      }
      case "median" -> computeQuantile(x, 0.5);
      default -> throw new UnsupportedOperationException(name + " has no reference");
    };
  }

  private static double computeStandardMoment(double[] x, int degree) {
    double[] centered = centerValues(x);
    double deviation = Math.sqrt(computeDotProduct(centered, centered) / x.length);
    return computeMean(
        Arrays.stream(centered).map(value -> StrictMath.pow(value / deviation, degree)).toArray());
  }

  private static double computeWeightedMean(double[] x, double[] weights) {
    double[] positiveWeights = Arrays.stream(weights).map(weight -> Math.max(0, weight)).toArray();
    return computeDotProduct(x, positiveWeights) / Arrays.stream(positiveWeights).sum();
  }

  static double computeMean(double[] x) {
    return Arrays.stream(x).sum() / x.length;
  }

  /** Subtracts the mean. The first value is subtracted first, so a constant sample gives zeros. */
  static double[] centerValues(double[] x) {
    double[] shifted = Arrays.stream(x).map(value -> value - x[0]).toArray();
    double mean = computeMean(shifted);
    return Arrays.stream(shifted).map(value -> value - mean).toArray();
  }

  static double computeDotProduct(double[] x, double[] y) {
    return IntStream.range(0, x.length).mapToDouble(index -> x[index] * y[index]).sum();
  }

  private static double computeCovariance(double[] x, double[] y) {
    return computeDotProduct(centerValues(x), centerValues(y)) / (x.length - 1);
  }

  private static double computeQuantile(double[] x, double q) {
    double[] sorted = Arrays.stream(x).sorted().toArray();
    double position = q * (x.length - 1);
    double low = sorted[(int) Math.floor(position)];
    return low + (sorted[(int) Math.ceil(position)] - low) * (position - Math.floor(position));
  }

  static double computeRank(double[] x, double value) {
    int lessCount = 0;
    int equalCount = 0;
    for (double other : x) {
      lessCount += other < value ? 1 : 0;
      equalCount += other == value ? 1 : 0;
    }
    return Double.isNaN(value) ? value : (lessCount + (equalCount + 1) / 2.0) / x.length;
  }
}
