package io.fenceline.flow.model;

import static io.fenceline.flow.model.DenseLayers.LANE_COUNT;
import static io.fenceline.flow.model.DenseLayers.PANEL_ROW_COUNT;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.ExponentialKernels;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Scores a {@link NetworkModel} for a panel of rows at a time. A vector's lanes are rows, and each
 * unit adds its terms in the order of its inputs without fused operations, so no bit depends on the
 * CPU or on the other rows. Immutable.
 */
final class NetworkScorer implements Scorer {
  private final NetworkModel model;

  /** By layer. Those of a dense layer are interleaved by tiles of units. */
  private final double[][] parameters;

  /** By layer. Those of a float32 layer replace its {@link #parameters}. */
  private final float[][] floatParameters;

  NetworkScorer(NetworkModel model, double[][] parameters) {
    this.model = model;
    this.parameters = parameters;
    floatParameters = new float[parameters.length][0];
    for (int index = 0; index < parameters.length; index++) {
      NetworkModel.Layer layer = model.layers().get(index);
      if (layer.kind().isDense()) {
        parameters[index] = DenseLayers.interleaveUnits(parameters[index], layer.unitCount());
      }
      if (layer.kind() == NetworkModel.Kind.DENSE_FLOAT32) {
        floatParameters[index] = new float[parameters[index].length];
        DenseLayers.roundCells(parameters[index], floatParameters[index], parameters[index].length);
        parameters[index] = new double[0];
      }
    }
  }

  @Override
  public int getFeatureCount() {
    return model.featureCount();
  }

  @Override
  public ElementwiseKernel createKernel() {
    // Each value has the panel's rows of its first unit, then those of its second, and so on.
    double[][] values = new double[parameters.length + 1][];
    Arrays.setAll(
        values,
        value -> new double[DenseLayers.padUnitCount(model.getUnitCount(value)) * PANEL_ROW_COUNT]);
    var exponentials = new ExponentialKernels();
    var denseLayers =
        new DenseLayers(Arrays.stream(values).mapToInt(cells -> cells.length).max().orElseThrow());
    return (features, result, count) -> {
      for (int start = 0; start < count; start += PANEL_ROW_COUNT) {
        int rowCount = Math.min(PANEL_ROW_COUNT, count - start);
        for (int feature = 0; feature < features.length; feature++) {
          System.arraycopy(
              features[feature], start, values[0], feature * PANEL_ROW_COUNT, rowCount);
        }
        for (int layer = 0; layer < parameters.length; layer++) {
          computeLayer(layer, values, exponentials, denseLayers);
        }
        for (int row = 0; row < rowCount; row++) {
          result[start + row] = Nulls.toFiniteOrNull(values[parameters.length][row]);
        }
      }
    };
  }

  private void computeLayer(
      int index, double[][] values, ExponentialKernels exponentials, DenseLayers denseLayers) {
    NetworkModel.Layer layer = model.layers().get(index);
    double[] x = values[layer.input()];
    double[] result = values[index + 1];
    int inputCount = model.getUnitCount(layer.input());
    int cellCount = layer.unitCount() * PANEL_ROW_COUNT;
    switch (layer.kind()) {
      case DENSE ->
          DenseLayers.multiplyDoubles(x, inputCount, parameters[index], layer.unitCount(), result);
      case DENSE_FLOAT32 ->
          denseLayers.multiplyFloats(
              x, inputCount, floatParameters[index], layer.unitCount(), result);
      case SCALE -> scaleUnits(x, parameters[index], result);
      case IMPUTE -> imputeUnits(x, parameters[index], result);
      case LEAKY_RELU -> {
        for (int cell = 0; cell < cellCount; cell++) {
          result[cell] =
              Math.max(x[cell], 0)
                  + parameters[index][cell / PANEL_ROW_COUNT] * Math.min(x[cell], 0);
        }
      }
      case RELU -> rectifyCells(x, result, cellCount);
      case TANH -> exponentials.computeTanh(new double[][] {x}, result, cellCount);
      case SIGMOID -> computeSigmoid(x, result, cellCount, exponentials);
      case SUM ->
          ArithmeticKernels.add(new double[][] {x, values[layer.otherInput()]}, result, cellCount);
    }
  }

  private static void scaleUnits(double[] x, double[] parameters, double[] result) {
    for (int unit = 0; unit < parameters.length / 3; unit++) {
      for (int cell = unit * PANEL_ROW_COUNT;
          cell < (unit + 1) * PANEL_ROW_COUNT;
          cell += LANE_COUNT) {
        DoubleVector.fromArray(Lanes.SPECIES, x, cell)
            .sub(parameters[3 * unit])
            .mul(parameters[3 * unit + 1])
            .add(parameters[3 * unit + 2])
            .intoArray(result, cell);
      }
    }
  }

  private static void imputeUnits(double[] x, double[] parameters, double[] result) {
    for (int unit = 0; unit < parameters.length / 2; unit++) {
      double replaced = parameters[2 * unit];
      if (Lanes.IS_WIDE && Double.isNaN(replaced)) {
        replaceNulls(x, unit * PANEL_ROW_COUNT, parameters[2 * unit + 1], result);
        continue;
      }
      for (int cell = unit * PANEL_ROW_COUNT; cell < (unit + 1) * PANEL_ROW_COUNT; cell++) {
        boolean isReplaced =
            Double.isNaN(replaced) ? Double.isNaN(x[cell]) : (float) x[cell] == replaced;
        result[cell] = isReplaced ? parameters[2 * unit + 1] : x[cell];
      }
    }
  }

  private static void replaceNulls(double[] x, int start, double replacement, double[] result) {
    for (int cell = start; cell < start + PANEL_ROW_COUNT; cell += LANE_COUNT) {
      DoubleVector values = DoubleVector.fromArray(Lanes.SPECIES, x, cell);
      values.blend(replacement, values.compare(VectorOperators.NE, values)).intoArray(result, cell);
    }
  }

  private static void rectifyCells(double[] x, double[] result, int cellCount) {
    for (int cell = 0; cell < cellCount; cell += LANE_COUNT) {
      DoubleVector.fromArray(Lanes.SPECIES, x, cell).max(0).intoArray(result, cell);
    }
  }

  private static void computeSigmoid(
      double[] x, double[] result, int cellCount, ExponentialKernels exponentials) {
    for (int cell = 0; cell < cellCount; cell++) {
      result[cell] = 0.5 * x[cell];
    }
    exponentials.computeTanh(new double[][] {result}, result, cellCount);
    for (int cell = 0; cell < cellCount; cell++) {
      result[cell] = 0.5 + 0.5 * result[cell];
    }
  }
}
