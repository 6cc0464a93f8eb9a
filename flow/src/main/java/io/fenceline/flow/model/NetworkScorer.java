package io.fenceline.flow.model;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.ExponentialKernels;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Scores a {@link NetworkModel} in float64, for a panel of rows at a time. A vector's lanes are
 * rows, and each unit adds its terms in the order of its inputs without fused operations, so no bit
 * depends on the CPU or on the other rows. Immutable.
 */
final class NetworkScorer implements Scorer {
  private static final int LANE_COUNT = Lanes.SPECIES.length();
  private static final int PANEL_ROW_COUNT = 4 * LANE_COUNT;

  /** The units that share each load of an input. */
  private static final int TILE_UNIT_COUNT = 4;

  /** With 16 vector registers, the sums of a whole tile would spill. */
  private static final boolean HAS_32_REGISTERS = LANE_COUNT == 8;

  private final NetworkModel model;

  /** By layer. Those of a dense layer are interleaved by tiles of units. */
  private final double[][] parameters;

  NetworkScorer(NetworkModel model, double[][] parameters) {
    this.model = model;
    this.parameters = parameters;
    for (int index = 0; index < parameters.length; index++) {
      NetworkModel.Layer layer = model.layers().get(index);
      if (layer.kind() == NetworkModel.Kind.DENSE) {
        parameters[index] = interleaveUnits(parameters[index], layer.unitCount());
      }
    }
  }

  private static double[] interleaveUnits(double[] byUnit, int unitCount) {
    int termCount = byUnit.length / unitCount;
    double[] byTile = new double[padUnitCount(unitCount) * termCount];
    for (int unit = 0; unit < unitCount; unit++) {
      int start = unit / TILE_UNIT_COUNT * TILE_UNIT_COUNT * termCount + unit % TILE_UNIT_COUNT;
      for (int term = 0; term < termCount; term++) {
        byTile[start + term * TILE_UNIT_COUNT] = byUnit[unit * termCount + term];
      }
    }
    return byTile;
  }

  private static int padUnitCount(int unitCount) {
    return Math.ceilDiv(unitCount, TILE_UNIT_COUNT) * TILE_UNIT_COUNT;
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
        values, value -> new double[padUnitCount(model.getUnitCount(value)) * PANEL_ROW_COUNT]);
    var exponentials = new ExponentialKernels();
    return (features, result, count) -> {
      for (int start = 0; start < count; start += PANEL_ROW_COUNT) {
        int rowCount = Math.min(PANEL_ROW_COUNT, count - start);
        for (int feature = 0; feature < features.length; feature++) {
          System.arraycopy(
              features[feature], start, values[0], feature * PANEL_ROW_COUNT, rowCount);
        }
        for (int layer = 0; layer < parameters.length; layer++) {
          computeLayer(layer, values, exponentials);
        }
        for (int row = 0; row < rowCount; row++) {
          result[start + row] = Nulls.toFiniteOrNull(values[parameters.length][row]);
        }
      }
    };
  }

  private void computeLayer(int index, double[][] values, ExponentialKernels exponentials) {
    NetworkModel.Layer layer = model.layers().get(index);
    double[] x = values[layer.input()];
    double[] result = values[index + 1];
    int cellCount = layer.unitCount() * PANEL_ROW_COUNT;
    switch (layer.kind()) {
      case DENSE -> {
        int inputCount = model.getUnitCount(layer.input());
        for (int unit = 0; unit < layer.unitCount(); unit += TILE_UNIT_COUNT) {
          if (HAS_32_REGISTERS) {
            multiplyTile(x, inputCount, parameters[index], unit, result);
          } else {
            multiplyHalfTile(x, inputCount, parameters[index], unit, 0, result);
            multiplyHalfTile(x, inputCount, parameters[index], unit, 2 * LANE_COUNT, result);
          }
        }
      }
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

  private static void multiplyTile(
      double[] x, int inputCount, double[] weights, int firstUnit, double[] result) {
    int start = firstUnit * (inputCount + 1);
    DoubleVector sum00 = DoubleVector.broadcast(Lanes.SPECIES, weights[start]);
    DoubleVector sum01 = sum00;
    DoubleVector sum02 = sum00;
    DoubleVector sum03 = sum00;
    DoubleVector sum10 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 1]);
    DoubleVector sum11 = sum10;
    DoubleVector sum12 = sum10;
    DoubleVector sum13 = sum10;
    DoubleVector sum20 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 2]);
    DoubleVector sum21 = sum20;
    DoubleVector sum22 = sum20;
    DoubleVector sum23 = sum20;
    DoubleVector sum30 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 3]);
    DoubleVector sum31 = sum30;
    DoubleVector sum32 = sum30;
    DoubleVector sum33 = sum30;
    for (int input = 0; input < inputCount; input++) {
      int cell = input * PANEL_ROW_COUNT;
      DoubleVector x0 = DoubleVector.fromArray(Lanes.SPECIES, x, cell);
      DoubleVector x1 = DoubleVector.fromArray(Lanes.SPECIES, x, cell + LANE_COUNT);
      DoubleVector x2 = DoubleVector.fromArray(Lanes.SPECIES, x, cell + 2 * LANE_COUNT);
      DoubleVector x3 = DoubleVector.fromArray(Lanes.SPECIES, x, cell + 3 * LANE_COUNT);
      int offset = start + (input + 1) * TILE_UNIT_COUNT;
      DoubleVector weight0 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset]);
      sum00 = sum00.add(x0.mul(weight0));
      sum01 = sum01.add(x1.mul(weight0));
      sum02 = sum02.add(x2.mul(weight0));
      sum03 = sum03.add(x3.mul(weight0));
      DoubleVector weight1 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 1]);
      sum10 = sum10.add(x0.mul(weight1));
      sum11 = sum11.add(x1.mul(weight1));
      sum12 = sum12.add(x2.mul(weight1));
      sum13 = sum13.add(x3.mul(weight1));
      DoubleVector weight2 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 2]);
      sum20 = sum20.add(x0.mul(weight2));
      sum21 = sum21.add(x1.mul(weight2));
      sum22 = sum22.add(x2.mul(weight2));
      sum23 = sum23.add(x3.mul(weight2));
      DoubleVector weight3 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 3]);
      sum30 = sum30.add(x0.mul(weight3));
      sum31 = sum31.add(x1.mul(weight3));
      sum32 = sum32.add(x2.mul(weight3));
      sum33 = sum33.add(x3.mul(weight3));
    }
    int cell = firstUnit * PANEL_ROW_COUNT;
    sum00.intoArray(result, cell);
    sum01.intoArray(result, cell + LANE_COUNT);
    sum02.intoArray(result, cell + 2 * LANE_COUNT);
    sum03.intoArray(result, cell + 3 * LANE_COUNT);
    sum10.intoArray(result, cell + 4 * LANE_COUNT);
    sum11.intoArray(result, cell + 5 * LANE_COUNT);
    sum12.intoArray(result, cell + 6 * LANE_COUNT);
    sum13.intoArray(result, cell + 7 * LANE_COUNT);
    sum20.intoArray(result, cell + 8 * LANE_COUNT);
    sum21.intoArray(result, cell + 9 * LANE_COUNT);
    sum22.intoArray(result, cell + 10 * LANE_COUNT);
    sum23.intoArray(result, cell + 11 * LANE_COUNT);
    sum30.intoArray(result, cell + 12 * LANE_COUNT);
    sum31.intoArray(result, cell + 13 * LANE_COUNT);
    sum32.intoArray(result, cell + 14 * LANE_COUNT);
    sum33.intoArray(result, cell + 15 * LANE_COUNT);
  }

  /** As {@link #multiplyTile}, for the half of the panel from {@code firstRow}. */
  private static void multiplyHalfTile(
      double[] x, int inputCount, double[] weights, int firstUnit, int firstRow, double[] result) {
    int start = firstUnit * (inputCount + 1);
    DoubleVector sum00 = DoubleVector.broadcast(Lanes.SPECIES, weights[start]);
    DoubleVector sum01 = sum00;
    DoubleVector sum10 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 1]);
    DoubleVector sum11 = sum10;
    DoubleVector sum20 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 2]);
    DoubleVector sum21 = sum20;
    DoubleVector sum30 = DoubleVector.broadcast(Lanes.SPECIES, weights[start + 3]);
    DoubleVector sum31 = sum30;
    for (int input = 0; input < inputCount; input++) {
      int cell = input * PANEL_ROW_COUNT + firstRow;
      DoubleVector x0 = DoubleVector.fromArray(Lanes.SPECIES, x, cell);
      DoubleVector x1 = DoubleVector.fromArray(Lanes.SPECIES, x, cell + LANE_COUNT);
      int offset = start + (input + 1) * TILE_UNIT_COUNT;
      DoubleVector weight0 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset]);
      sum00 = sum00.add(x0.mul(weight0));
      sum01 = sum01.add(x1.mul(weight0));
      DoubleVector weight1 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 1]);
      sum10 = sum10.add(x0.mul(weight1));
      sum11 = sum11.add(x1.mul(weight1));
      DoubleVector weight2 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 2]);
      sum20 = sum20.add(x0.mul(weight2));
      sum21 = sum21.add(x1.mul(weight2));
      DoubleVector weight3 = DoubleVector.broadcast(Lanes.SPECIES, weights[offset + 3]);
      sum30 = sum30.add(x0.mul(weight3));
      sum31 = sum31.add(x1.mul(weight3));
    }
    int cell = firstUnit * PANEL_ROW_COUNT + firstRow;
    sum00.intoArray(result, cell);
    sum01.intoArray(result, cell + LANE_COUNT);
    sum10.intoArray(result, cell + 4 * LANE_COUNT);
    sum11.intoArray(result, cell + 5 * LANE_COUNT);
    sum20.intoArray(result, cell + 8 * LANE_COUNT);
    sum21.intoArray(result, cell + 9 * LANE_COUNT);
    sum30.intoArray(result, cell + 12 * LANE_COUNT);
    sum31.intoArray(result, cell + 13 * LANE_COUNT);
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
