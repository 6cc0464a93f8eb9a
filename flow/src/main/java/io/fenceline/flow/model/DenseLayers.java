package io.fenceline.flow.model;

import io.fenceline.flow.kernel.Lanes;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies a panel of rows by a layer's weights. The cells of a panel are the rows of its first
 * unit, then those of its second, and so on. Not thread-safe.
 */
final class DenseLayers {
  static final int LANE_COUNT = Lanes.SPECIES.length();
  static final int PANEL_ROW_COUNT = 4 * LANE_COUNT;

  private static final VectorSpecies<Float> FLOAT_SPECIES = Lanes.SPECIES.withLanes(float.class);
  private static final int FLOAT_LANE_COUNT = FLOAT_SPECIES.length();

  /** The units that share each load of an input. */
  private static final int TILE_UNIT_COUNT = 4;

  /** With 16 vector registers, the sums of a whole tile would spill. */
  private static final boolean HAS_32_REGISTERS = LANE_COUNT == 8;

  private final float[] floatInputs;
  private final float[] floatSums;

  DenseLayers(int maxCellCount) {
    floatInputs = new float[maxCellCount];
    floatSums = new float[maxCellCount];
  }

  static double[] interleaveUnits(double[] byUnit, int unitCount) {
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

  static int padUnitCount(int unitCount) {
    return Math.ceilDiv(unitCount, TILE_UNIT_COUNT) * TILE_UNIT_COUNT;
  }

  static void roundCells(double[] source, float[] target, int cellCount) {
    for (int cell = 0; cell < cellCount; cell++) {
      target[cell] = (float) source[cell];
    }
  }

  /** {@code weights} are those of {@link #interleaveUnits}. */
  static void multiplyDoubles(
      double[] x, int inputCount, double[] weights, int unitCount, double[] result) {
    for (int unit = 0; unit < unitCount; unit += TILE_UNIT_COUNT) {
      if (HAS_32_REGISTERS) {
        multiplyTile(x, inputCount, weights, unit, result);
      } else {
        multiplyHalfTile(x, inputCount, weights, unit, 0, result);
        multiplyHalfTile(x, inputCount, weights, unit, 2 * LANE_COUNT, result);
      }
    }
  }

  /** As {@link #multiplyDoubles}, with the inputs, products and sums rounded to float32. */
  void multiplyFloats(double[] x, int inputCount, float[] weights, int unitCount, double[] result) {
    roundCells(x, floatInputs, inputCount * PANEL_ROW_COUNT);
    for (int unit = 0; unit < unitCount; unit += TILE_UNIT_COUNT) {
      multiplyFloatTile(floatInputs, inputCount, weights, unit, floatSums);
    }
    widenCells(floatSums, result, unitCount * PANEL_ROW_COUNT);
  }

  private static void widenCells(float[] source, double[] target, int cellCount) {
    for (int cell = 0; cell < cellCount; cell++) {
      target[cell] = source[cell];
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

  private static void multiplyFloatTile(
      float[] x, int inputCount, float[] weights, int firstUnit, float[] result) {
    int start = firstUnit * (inputCount + 1);
    FloatVector sum00 = FloatVector.broadcast(FLOAT_SPECIES, weights[start]);
    FloatVector sum01 = sum00;
    FloatVector sum10 = FloatVector.broadcast(FLOAT_SPECIES, weights[start + 1]);
    FloatVector sum11 = sum10;
    FloatVector sum20 = FloatVector.broadcast(FLOAT_SPECIES, weights[start + 2]);
    FloatVector sum21 = sum20;
    FloatVector sum30 = FloatVector.broadcast(FLOAT_SPECIES, weights[start + 3]);
    FloatVector sum31 = sum30;
    for (int input = 0; input < inputCount; input++) {
      int cell = input * PANEL_ROW_COUNT;
      FloatVector x0 = FloatVector.fromArray(FLOAT_SPECIES, x, cell);
      FloatVector x1 = FloatVector.fromArray(FLOAT_SPECIES, x, cell + FLOAT_LANE_COUNT);
      int offset = start + (input + 1) * TILE_UNIT_COUNT;
      FloatVector weight0 = FloatVector.broadcast(FLOAT_SPECIES, weights[offset]);
      sum00 = sum00.add(x0.mul(weight0));
      sum01 = sum01.add(x1.mul(weight0));
      FloatVector weight1 = FloatVector.broadcast(FLOAT_SPECIES, weights[offset + 1]);
      sum10 = sum10.add(x0.mul(weight1));
      sum11 = sum11.add(x1.mul(weight1));
      FloatVector weight2 = FloatVector.broadcast(FLOAT_SPECIES, weights[offset + 2]);
      sum20 = sum20.add(x0.mul(weight2));
      sum21 = sum21.add(x1.mul(weight2));
      FloatVector weight3 = FloatVector.broadcast(FLOAT_SPECIES, weights[offset + 3]);
      sum30 = sum30.add(x0.mul(weight3));
      sum31 = sum31.add(x1.mul(weight3));
    }
    int cell = firstUnit * PANEL_ROW_COUNT;
    sum00.intoArray(result, cell);
    sum01.intoArray(result, cell + FLOAT_LANE_COUNT);
    sum10.intoArray(result, cell + 2 * FLOAT_LANE_COUNT);
    sum11.intoArray(result, cell + 3 * FLOAT_LANE_COUNT);
    sum20.intoArray(result, cell + 4 * FLOAT_LANE_COUNT);
    sum21.intoArray(result, cell + 5 * FLOAT_LANE_COUNT);
    sum30.intoArray(result, cell + 6 * FLOAT_LANE_COUNT);
    sum31.intoArray(result, cell + 7 * FLOAT_LANE_COUNT);
  }
}
