package io.fenceline.plugin;

import io.fenceline.core.result.WindowResult;
import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.series.FallibleWindowKernel;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Creates the kernels that send one operator's calls to its child process. */
final class PluginKernels {
  /** Bounds the values in one batch, and so the child's memory. */
  private static final int MAX_BATCH_VALUE_COUNT = 1 << 18;

  private final PluginJar jar;
  private final String className;
  private final Options options;
  private final double[] optionValues;

  private PluginKernels(PluginJar jar, PluginOperator operator, Options options) {
    this.jar = jar;
    this.className = operator.className();
    this.options = options;
    this.optionValues = operator.options().stream().mapToDouble(options::getDouble).toArray();
  }

  static Kernel createKernel(PluginJar jar, PluginOperator operator, Options options) {
    var kernels = new PluginKernels(jar, operator, options);
    return operator.isTimeSeries()
        ? (FallibleWindowKernel) kernels::applyTimeSeries
        : (CrossSectionKernel.Transform) kernels::applyCrossSection;
  }

  private void applyCrossSection(double[][] members, double[] result, int count) {
    double[][] columns =
        Arrays.stream(members).map(column -> Arrays.copyOf(column, count)).toArray(double[][]::new);
    double[] values = executeBatch(columns, count);
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(values[index]);
    }
  }

  private void applyTimeSeries(
      History history, double[] result, Workspace workspace, IntPredicate isRequired) {
    int count = workspace.getCount();
    int n = options.getInt("n");
    double[][][] rows = new double[history.getArgumentCount()][n][];
    for (int argument = 0; argument < rows.length; argument++) {
      for (int position = 0; position < n; position++) {
        rows[argument][position] = history.getRow(argument, n - 1 - position);
      }
    }
    int minCount = options.getInt("min_count");
    int[] keys =
        IntStream.range(0, count)
            .filter(isRequired)
            .filter(key -> countObservations(rows, key) >= minCount)
            .toArray();
    int batchKeyCount = Math.ceilDiv(MAX_BATCH_VALUE_COUNT, n * rows.length);
    Arrays.fill(result, 0, count, Double.NaN);
    for (int start = 0; start < keys.length; start += batchKeyCount) {
      int[] batchKeys =
          Arrays.copyOfRange(keys, start, Math.min(keys.length, start + batchKeyCount));
      double[] values =
          executeBatch(
              Arrays.stream(rows)
                  .map(argument -> concatenateSeries(argument, batchKeys))
                  .toArray(double[][]::new),
              n);
      for (int index = 0; index < batchKeys.length; index++) {
        result[batchKeys[index]] = Nulls.toFiniteOrNull(values[index]);
      }
    }
  }

  private static int countObservations(double[][][] rows, int key) {
    double observationCount = 0;
    for (int position = 0; position < rows[0].length; position++) {
      double isComplete = 1;
      for (double[][] argument : rows) {
        isComplete *= Nulls.countValue(argument[position][key]);
      }
      observationCount += isComplete;
    }
    return (int) observationCount;
  }

  private static double[] concatenateSeries(double[][] rows, int[] keys) {
    double[] column = new double[keys.length * rows.length];
    for (int position = 0; position < rows.length; position++) {
      for (int index = 0; index < keys.length; index++) {
        column[index * rows.length + position] =
            WindowResult.canonicalizeValue(rows[position][keys[index]]);
      }
    }
    return column;
  }

  private double[] executeBatch(double[][] columns, int callLength) {
    return PluginProcessPool.SHARED.executeBatch(
        jar, new JarCall(new CallBatch(className, optionValues, columns, callLength)));
  }
}
