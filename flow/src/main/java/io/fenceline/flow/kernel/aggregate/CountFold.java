package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.Nulls;
import java.util.OptionalDouble;

/** Counts the records. */
public final class CountFold extends IncrementalFold {
  private int count;

  @Override
  public double fold(double[] values, int from, int to) {
    int valueCount = 0;
    for (int index = from; index < to; index++) {
      valueCount += Nulls.countValueAsInt(values[index]);
    }
    count = valueCount;
    return getResult();
  }

  @Override
  public void replace(double oldValue, double newValue) {
    count += (Double.isNaN(newValue) ? 0 : 1) - (Double.isNaN(oldValue) ? 0 : 1);
  }

  @Override
  public OptionalDouble mergePartials(double[] partials, int partCount) {
    double sum = 0;
    for (int part = 0; part < partCount; part++) {
      sum += Nulls.replaceIfNull(partials[part], 0);
    }
    return OptionalDouble.of(sum == 0 ? Double.NaN : sum);
  }

  @Override
  double getResult() {
    return count == 0 ? Double.NaN : count;
  }
}
