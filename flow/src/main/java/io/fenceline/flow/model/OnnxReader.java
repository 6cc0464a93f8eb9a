package io.fenceline.flow.model;

import static io.fenceline.flow.model.TreeModel.requireSupported;

import com.google.protobuf.UnsafeByteOperations;
import io.fenceline.flow.model.NetworkModel.Kind;
import io.fenceline.flow.operator.Parameter;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** Reads the ONNX graphs that map a matrix of rows by features to one number for each row. */
final class OnnxReader {
  private static final int MAX_BYTE_COUNT = 32 << 20;
  private static final int MAX_NODE_COUNT = 2_000;

  /** The tag of the field ir_version, with which every exporter begins. */
  private static final byte FIRST_BYTE = 8;

  // The fields of ModelProto, of GraphProto and of ValueInfoProto.
  private static final int GRAPH = 7;
  private static final int NODE = 1;
  private static final int INITIALIZER = 5;
  private static final int INPUT = 11;
  private static final int OUTPUT = 12;
  private static final int NAME = 1;
  private static final int TYPE = 2;

  // The path from a TypeProto to the length of a dimension.
  private static final int TENSOR_TYPE = 1;
  private static final int ELEMENT_TYPE = 1;
  private static final int SHAPE = 2;
  private static final int DIMENSION = 1;
  private static final int LENGTH = 1;

  private static final List<String> OPERATORS =
      List.of(
          "Add BatchNormalization Cast Constant Div Dropout Flatten Gemm Identity Imputer LeakyRelu LinearRegressor MatMul Mul Relu Reshape Scaler Sigmoid Squeeze Sub Tanh"
              .split(" "));
  private static final OnnxTensor ZERO = OnnxTensor.ofValues(0);
  private static final OnnxTensor ONE = OnnxTensor.ofValues(1);

  /** A value of the network. A vector has one dimension, whose elements are the rows. */
  private record Variable(int number, boolean isVector) {}

  private final Map<String, OnnxTensor> constants;
  private final Map<String, Variable> variables = new HashMap<>();
  private final NetworkBuilder builder;

  private OnnxReader(Map<String, OnnxTensor> constants, ProtoMessage input) {
    this.constants = constants;
    ProtoMessage type = input.getMessage(TYPE).getMessage(TENSOR_TYPE);
    List<ProtoMessage> shape = type.getMessage(SHAPE).listMessages(DIMENSION, MAX_NODE_COUNT);
    long featureCount = shape.size() == 2 ? shape.getLast().getInteger(LENGTH) : 0;
    if (!isFloatingPoint(type.getInteger(ELEMENT_TYPE))
        || featureCount < 1
        || featureCount > Parameter.MAX_LIST_LENGTH) {
      throw new IllegalArgumentException(
          "input '%s' must be floating-point numbers of the shape [rows, features], with 1 to %d features"
              .formatted(input.getText(NAME), Parameter.MAX_LIST_LENGTH));
    }
    builder =
        new NetworkBuilder(
            (int) featureCount, type.getInteger(ELEMENT_TYPE) == OnnxTensor.FLOAT_TYPE);
    variables.put(input.getText(NAME), new Variable(0, false));
  }

  static boolean hasSignature(byte[] start) {
    return start.length > 0 && start[0] == FIRST_BYTE;
  }

  static NetworkModel readModel(InputStream file) throws IOException {
    byte[] bytes = file.readNBytes(MAX_BYTE_COUNT + 1);
    ModelFile.checkLimit(bytes.length, MAX_BYTE_COUNT, "bytes of ONNX");
    ProtoMessage graph =
        ProtoMessage.parse(UnsafeByteOperations.unsafeWrap(bytes)).getMessage(GRAPH);
    List<OnnxNode> nodes =
        graph.listMessages(NODE, MAX_NODE_COUNT).stream().map(OnnxNode::new).toList();
    checkOperators(nodes);
    Map<String, OnnxTensor> constants = new HashMap<>();
    graph
        .listMessages(INITIALIZER, MAX_NODE_COUNT)
        .forEach(tensor -> constants.put(tensor.getText(OnnxTensor.NAME), OnnxTensor.read(tensor)));
    List<ProtoMessage> inputs =
        graph.listMessages(INPUT, MAX_NODE_COUNT).stream()
            .filter(input -> !constants.containsKey(input.getText(NAME)))
            .toList();
    List<ProtoMessage> outputs = graph.listMessages(OUTPUT, MAX_NODE_COUNT);
    requireSupported(
        inputs.size() == 1 && outputs.size() == 1,
        "a graph with %d inputs and %d outputs".formatted(inputs.size(), outputs.size()));
    var reader = new OnnxReader(constants, inputs.getFirst());
    nodes.forEach(reader::addNode);
    return reader.builder.build(reader.getVariable(outputs.getFirst().getText(NAME)).number());
  }

  private static void checkOperators(List<OnnxNode> nodes) {
    List<String> unknown =
        nodes.stream()
            .map(node -> node.operator)
            .filter(name -> !OPERATORS.contains(name))
            .distinct()
            .limit(20)
            .toList();
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "the ONNX operators %s are not supported, only %s. Add a tree model in the format of XGBoost or LightGBM"
              .formatted(unknown, OPERATORS));
    }
  }

  private void addNode(OnnxNode node) {
    try {
      requireSupported(
          !node.outputs.isEmpty() && (node.hasInput(0) || node.operator.equals("Constant")),
          "a node without an input or output");
      String output = node.outputs.getFirst();
      if (node.operator.equals("Constant")) {
        node.readTensor("value").ifPresent(tensor -> constants.put(output, tensor));
      } else if (node.operator.equals("Identity")
          && constants.containsKey(node.inputs.getFirst())) {
        constants.put(output, getConstant(node, 0));
      } else {
        variables.put(output, addOperator(node));
      }
      node.checkAllAttributesRead();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "in an ONNX node %s, %s".formatted(node.operator, e.getMessage()), e);
    }
  }

  private Variable addOperator(OnnxNode node) {
    if (node.operator.matches("Add|Sub|Mul|Div")) {
      return addArithmetic(node);
    }
    Variable x = getVariable(node.inputs.getFirst());
    return switch (node.operator) {
      case "Identity" -> x;
      case "Cast" -> {
        node.skipAttributes("saturate");
        requireSupported(
            isFloatingPoint(node.readInteger("to", 0)), "a type other than float or double");
        yield x;
      }
      case "Dropout" -> {
        node.skipAttributes("ratio", "seed");
        requireSupported(!node.hasInput(2), "training_mode");
        yield x;
      }
      case "Flatten" -> {
        requireSupported(node.readInteger("axis", 1) == 1, "an axis other than 1");
        yield new Variable(x.number(), false);
      }
      case "Reshape", "Squeeze" -> reshapeVariable(node, x);
      case "Relu" -> addUnitwise(Kind.RELU, x);
      case "Tanh" -> addUnitwise(Kind.TANH, x);
      case "Sigmoid" -> addUnitwise(Kind.SIGMOID, x);
      case "LeakyRelu" ->
          addUnitwise(Kind.LEAKY_RELU, x, OnnxTensor.ofValues(node.readFloat("alpha", 0.01f)));
      default -> {
        requireSupported(!x.isVector(), "an input of one dimension");
        yield new Variable(addMatrixOperator(node, x.number()), false);
      }
    };
  }

  private int addMatrixOperator(OnnxNode node, int x) {
    return switch (node.operator) {
      case "MatMul", "Gemm" -> addProduct(node, x);
      case "LinearRegressor" -> {
        double[] weights = node.readFloats("coefficients").values();
        requireSupported(node.readText("post_transform", "NONE").equals("NONE"), "post_transform");
        long targetCount = node.readInteger("targets", 1);
        requireSupported(
            targetCount == 1 && weights.length == builder.getUnitCount(x),
            "a model with several outputs");
        yield builder.addDense(
            x, node.readFloats("intercepts", 0).broadcastToUnits(1), (_, term) -> weights[term]);
      }
      case "Scaler" ->
          builder.addUnitwise(
              Kind.SCALE, x, node.readFloats("offset", 0), node.readFloats("scale", 1), ZERO);
      case "Imputer" ->
          builder.addUnitwise(
              Kind.IMPUTE,
              x,
              OnnxTensor.ofValues(node.readFloat("replaced_value_float", 0)),
              node.readFloats("imputed_value_floats"));
      case "BatchNormalization" -> {
        node.skipAttributes("momentum");
        requireSupported(
            node.readInteger("training_mode", 0) == 0 && node.outputs.size() == 1, "training_mode");
        double epsilon = node.readFloat("epsilon", 1e-5f);
        double[] scales = getConstant(node, 1).broadcastToUnits(builder.getUnitCount(x));
        double[] variances = getConstant(node, 4).broadcastToUnits(scales.length);
        Arrays.setAll(scales, unit -> scales[unit] / Math.sqrt(variances[unit] + epsilon));
        yield builder.addUnitwise(
            Kind.SCALE, x, getConstant(node, 3), OnnxTensor.ofValues(scales), getConstant(node, 2));
      }
      default -> throw new IllegalStateException("No reader for operator " + node.operator);
    };
  }

  private int addProduct(OnnxNode node, int x) {
    requireSupported(node.readInteger("transA", 0) == 0, "transA");
    boolean isTransposed = node.readInteger("transB", 0) != 0;
    OnnxTensor matrix = getConstant(node, 1);
    int inputCount = builder.getUnitCount(x);
    requireSupported(
        matrix.shape().length == 2 && matrix.shape()[isTransposed ? 1 : 0] == inputCount,
        "a matrix of shape %s after %d units"
            .formatted(Arrays.toString(matrix.shape()), inputCount));
    int unitCount = matrix.values().length / inputCount;
    double weightScale = node.readFloat("alpha", 1);
    double biasScale = node.readFloat("beta", 1);
    double[] biases = (node.hasInput(2) ? getConstant(node, 2) : ZERO).broadcastToUnits(unitCount);
    return builder.addDense(
        x,
        Arrays.stream(biases).map(bias -> biasScale * bias).toArray(),
        (unit, term) ->
            weightScale
                * matrix
                    .values()[isTransposed ? unit * inputCount + term : term * unitCount + unit]);
  }

  private Variable addArithmetic(OnnxNode node) {
    requireSupported(node.inputs.size() == 2, "a number of inputs other than 2");
    int constantIndex = constants.containsKey(node.inputs.getFirst()) ? 0 : 1;
    Variable x = getVariable(node.inputs.get(1 - constantIndex));
    Variable other = variables.get(node.inputs.get(constantIndex));
    if (other != null && node.operator.equals("Add") && other.isVector() == x.isVector()) {
      return new Variable(builder.addSum(x.number(), other.number()), x.isVector());
    }
    OnnxTensor constant = getConstant(node, constantIndex);
    requireSupported(!x.isVector() || constant.shape().length < 2, "a matrix beside a vector");
    return switch (node.operator) {
      case "Add" -> addUnitwise(Kind.SCALE, x, ZERO, ONE, constant);
      case "Sub" ->
          addUnitwise(
              Kind.SCALE, x, constant, OnnxTensor.ofValues(constantIndex == 0 ? -1 : 1), ZERO);
      case "Mul" -> addUnitwise(Kind.SCALE, x, ZERO, constant, ZERO);
      default -> {
        requireSupported(constantIndex == 1, "a divisor that is not constant");
        double[] reciprocals = Arrays.stream(constant.values()).map(value -> 1 / value).toArray();
        yield addUnitwise(Kind.SCALE, x, ZERO, new OnnxTensor(constant.shape(), reciprocals), ZERO);
      }
    };
  }

  /** Accepts only the shapes that keep each row by itself. */
  private Variable reshapeVariable(OnnxNode node, Variable x) {
    int unitCount = builder.getUnitCount(x.number());
    if (node.operator.equals("Squeeze")) {
      // Before opset 13, the axes are an attribute.
      DoubleStream axes =
          node.hasInput(1)
              ? Arrays.stream(getConstant(node, 1).values())
              : Arrays.stream(node.readIntegers("axes")).asDoubleStream();
      boolean isLastAxis = axes.allMatch(axis -> Math.abs(axis) == 1);
      requireSupported(unitCount == 1 && isLastAxis, "an axis other than that of a single unit");
      return new Variable(x.number(), true);
    }
    node.skipAttributes("allowzero");
    double[] shape = getConstant(node, 1).values();
    double lastLength = shape.length == 1 ? 1 : shape[1];
    requireSupported(
        shape.length <= 2
            && Math.abs(shape[0]) <= 1
            && (lastLength == unitCount || (lastLength == -1 && shape[0] >= 0)),
        "the shape %s after %d units".formatted(Arrays.toString(shape), unitCount));
    return new Variable(x.number(), shape.length == 1);
  }

  private Variable addUnitwise(Kind kind, Variable x, OnnxTensor... parameters) {
    return new Variable(builder.addUnitwise(kind, x.number(), parameters), x.isVector());
  }

  private Variable getVariable(String name) {
    Variable variable = variables.get(name);
    if (variable == null) {
      throw new IllegalArgumentException("'%s' must be computed from the features".formatted(name));
    }
    return variable;
  }

  private OnnxTensor getConstant(OnnxNode node, int inputIndex) {
    OnnxTensor constant =
        node.hasInput(inputIndex) ? constants.get(node.inputs.get(inputIndex)) : null;
    if (constant == null) {
      throw new IllegalArgumentException("input %d must be a constant".formatted(inputIndex));
    }
    return constant;
  }

  private static boolean isFloatingPoint(long type) {
    return type == OnnxTensor.FLOAT_TYPE || type == OnnxTensor.DOUBLE_TYPE;
  }
}
