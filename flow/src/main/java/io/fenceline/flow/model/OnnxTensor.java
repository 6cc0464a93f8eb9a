package io.fenceline.flow.model;

import java.util.Arrays;

/** A constant of an ONNX graph, with its values in row-major order. */
record OnnxTensor(long[] shape, double[] values) {
  static final long FLOAT_TYPE = 1;
  static final long DOUBLE_TYPE = 11;
  private static final long INT64_TYPE = 7;

  // The fields of TensorProto.
  static final int NAME = 8;
  private static final int DIMS = 1;
  private static final int DATA_TYPE = 2;
  private static final int FLOAT_DATA = 4;
  private static final int INT64_DATA = 7;
  private static final int RAW_DATA = 9;
  private static final int DOUBLE_DATA = 10;
  private static final int DATA_LOCATION = 14;

  static OnnxTensor read(ProtoMessage tensor) {
    String name = tensor.getText(NAME);
    if (tensor.getInteger(DATA_LOCATION) != 0) {
      throw new IllegalArgumentException(
          "tensor '%s' is stored in another file. Export the model with external_data=False"
              .formatted(name));
    }
    boolean isRaw = tensor.hasField(RAW_DATA);
    long type = tensor.getInteger(DATA_TYPE);
    double[] values;
    if (type == FLOAT_TYPE) {
      values = tensor.listFloats(isRaw ? RAW_DATA : FLOAT_DATA);
    } else if (type == DOUBLE_TYPE) {
      values =
          tensor
              .streamWords(isRaw ? RAW_DATA : DOUBLE_DATA)
              .mapToDouble(Double::longBitsToDouble)
              .toArray();
    } else {
      TreeModel.requireSupported(
          type == INT64_TYPE, "data_type=%d of tensor '%s'".formatted(type, name));
      values =
          (isRaw ? tensor.streamWords(RAW_DATA) : Arrays.stream(tensor.listIntegers(INT64_DATA)))
              .asDoubleStream()
              .toArray();
    }
    long[] shape = tensor.listIntegers(DIMS);
    TreeModel.requireSupported(
        shape.length <= 2
            && Arrays.stream(shape).allMatch(length -> length > 0)
            && Arrays.stream(shape).reduce(1, Math::multiplyExact) == values.length,
        "tensor '%s' with %d values in %d dimensions".formatted(name, values.length, shape.length));
    return new OnnxTensor(shape, values);
  }

  static OnnxTensor ofValues(double... values) {
    return new OnnxTensor(new long[] {values.length}, values);
  }

  /** Returns a value for each of {@code unitCount} units, which is the same for all rows. */
  double[] broadcastToUnits(int unitCount) {
    TreeModel.requireSupported(
        (values.length == 1 || values.length == unitCount) && (shape.length < 2 || shape[0] == 1),
        "a constant of shape %s beside %d units".formatted(Arrays.toString(shape), unitCount));
    double[] result = new double[unitCount];
    Arrays.setAll(result, unit -> values[unit % values.length]);
    return result;
  }
}
