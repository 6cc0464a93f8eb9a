package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;

/** Applies a statistic to a copy of the bar's values. Every revision rescans the bar. */
public final class SampleFold implements AggregateKernel.Fold {
  private final CrossSectionKernel.Statistic statistic;
  private double[] sample = {};

  public SampleFold(CrossSectionKernel.Statistic statistic) {
    this.statistic = statistic;
  }

  @Override
  public double fold(double[] values, int from, int to) {
    if (sample.length < Lanes.padLength(to - from)) {
      sample = new double[Lanes.padLength(to - from + (to - from) / 4)];
    }
    int count = 0;
    for (int index = from; index < to; index++) {
      sample[count] = values[index];
      count += Nulls.countValueAsInt(values[index]);
    }
    return count == 0 ? Double.NaN : statistic.computeValue(new double[][] {sample}, count);
  }
}
