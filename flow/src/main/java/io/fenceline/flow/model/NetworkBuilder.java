package io.fenceline.flow.model;

import io.fenceline.flow.model.NetworkModel.Kind;
import io.fenceline.flow.model.NetworkModel.Layer;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleBiFunction;

/**
 * Appends layers to a {@link NetworkModel} within its limits. Each method returns the new value's
 * number.
 */
final class NetworkBuilder {
  private static final int MAX_PARAMETER_COUNT = 4_000_000;
  private static final int MAX_TOTAL_UNIT_COUNT = 100_000;

  private final int featureCount;
  private final boolean isFloat32;
  private final List<Layer> layers = new ArrayList<>();
  private final DoubleArrayList parameters = new DoubleArrayList();
  private long totalUnitCount;

  NetworkBuilder(int featureCount, boolean isFloat32) {
    this.isFloat32 = isFloat32;
    this.featureCount = featureCount;
  }

  int getUnitCount(int value) {
    return value == 0 ? featureCount : layers.get(value - 1).unitCount();
  }

  /**
   * {@code weights} maps a unit and one of its inputs to their weight. A float32 graph's layer of
   * several units is computed in float32, as the file defines it. One unit costs little in float64.
   */
  int addDense(int input, double[] biases, ToDoubleBiFunction<Integer, Integer> weights) {
    int start = parameters.size();
    for (int unit = 0; unit < biases.length; unit++) {
      addParameter(biases[unit]);
      for (int term = 0; term < getUnitCount(input); term++) {
        addParameter(weights.applyAsDouble(unit, term));
      }
    }
    DoubleList added = parameters.subList(start, parameters.size());
    if (!isFloat32 || biases.length == 1 || added.doubleStream().anyMatch(x -> (float) x != x)) {
      return addLayer(new Layer(Kind.DENSE, input, 0, biases.length));
    }
    return addLayer(new Layer(Kind.DENSE_FLOAT32, input, 0, biases.length));
  }

  /**
   * Adds a layer with the units of its input, and with each of {@code constants} as a parameter.
   */
  int addUnitwise(Kind kind, int input, OnnxTensor... constants) {
    int unitCount = getUnitCount(input);
    List<double[]> columns =
        Arrays.stream(constants).map(constant -> constant.broadcastToUnits(unitCount)).toList();
    for (int unit = 0; unit < unitCount; unit++) {
      for (double[] column : columns) {
        addParameter(column[unit]);
      }
    }
    return addLayer(new Layer(kind, input, 0, unitCount));
  }

  int addSum(int left, int right) {
    TreeModel.requireSupported(
        getUnitCount(left) == getUnitCount(right), "a sum of values with different units");
    return addLayer(new Layer(Kind.SUM, left, right, getUnitCount(left)));
  }

  NetworkModel build(int output) {
    TreeModel.requireSupported(getUnitCount(output) == 1, "a model with several outputs");
    if (output != layers.size()) {
      addUnitwise(Kind.LEAKY_RELU, output, OnnxTensor.ofValues(1));
    }
    ByteBuffer bytes = ByteBuffer.allocate(parameters.size() * Double.BYTES);
    bytes.asDoubleBuffer().put(parameters.elements(), 0, parameters.size());
    int formatVersion =
        layers.stream().anyMatch(layer -> layer.kind() == Kind.DENSE_FLOAT32)
            ? Model.NEWEST_FORMAT_VERSION
            : Model.NETWORK_FORMAT_VERSION;
    return new NetworkModel(formatVersion, featureCount, List.copyOf(layers), bytes.array(), null);
  }

  private void addParameter(double value) {
    ModelFile.checkLimit(parameters.size() + 1L, MAX_PARAMETER_COUNT, "parameters");
    parameters.add(value);
  }

  private int addLayer(Layer layer) {
    totalUnitCount += layer.unitCount();
    ModelFile.checkLimit(totalUnitCount, MAX_TOTAL_UNIT_COUNT, "units in all layers");
    layers.add(layer);
    return layers.size();
  }
}
