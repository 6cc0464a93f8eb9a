package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The newest observation. It needs no counts, because the state of a part without one is null. */
public final class ForwardFillKernel implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  @Override
  public boolean needsCounts(Lookback lookback) {
    return false;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector values = DoubleVector.broadcast(SPECIES, Double.NaN);
      for (int part = 0; part < parts.getPartCount(); part++) {
        DoubleVector x =
            DoubleVector.fromArray(SPECIES, parts.getRow(part, parts.isBar(part) ? 0 : 1), index);
        values = values.blend(x, x.eq(x));
      }
      DoubleVector.broadcast(SPECIES, 1.0).intoArray(state[0], index);
      values.intoArray(state[1], index);
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    return state[1];
  }

  /**
   * Records the observations of {@code row}, which is that of {@code bar}, and writes the newest
   * values from {@code firstBar} on to {@code result}. All rows are padded.
   */
  public static void foldBar(
      double[] row,
      long bar,
      long firstBar,
      double[] newestValues,
      double[] newestBars,
      double[] result) {
    DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
    for (int index = 0; index < row.length; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, row, index);
      VectorMask<Double> isPresent = x.eq(x);
      DoubleVector values =
          DoubleVector.fromArray(SPECIES, newestValues, index).blend(x, isPresent);
      DoubleVector bars =
          DoubleVector.fromArray(SPECIES, newestBars, index).blend((double) bar, isPresent);
      values.intoArray(newestValues, index);
      bars.intoArray(newestBars, index);
      nulls
          .blend(values.add(0.0), bars.compare(VectorOperators.GE, (double) firstBar))
          .intoArray(result, index);
    }
  }
}
