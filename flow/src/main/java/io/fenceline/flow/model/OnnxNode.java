package io.fenceline.flow.model;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * An operator's call in an ONNX graph, which tracks the attributes that were read. Not thread-safe.
 */
final class OnnxNode {
  // The fields of NodeProto.
  private static final int INPUT = 1;
  private static final int OUTPUT = 2;
  private static final int OP_TYPE = 4;
  private static final int ATTRIBUTE = 5;
  private static final int DOMAIN = 7;

  // The fields of AttributeProto.
  private static final int NAME = 1;
  private static final int FLOAT = 2;
  private static final int INTEGER = 3;
  private static final int TEXT = 4;
  private static final int TENSOR = 5;
  private static final int FLOATS = 7;
  private static final int INTEGERS = 8;

  private static final int MAX_ATTRIBUTE_COUNT = 64;

  final String operator;
  final List<String> inputs;
  final List<String> outputs;
  private final Map<String, ProtoMessage> unreadAttributes = new TreeMap<>();

  OnnxNode(ProtoMessage node) {
    String domain = node.getText(DOMAIN);
    operator = (domain.matches("|ai\\.onnx(\\.ml)?") ? "" : domain + ".") + node.getText(OP_TYPE);
    inputs = node.listTexts(INPUT);
    outputs = node.listTexts(OUTPUT);
    node.listMessages(ATTRIBUTE, MAX_ATTRIBUTE_COUNT)
        .forEach(attribute -> unreadAttributes.put(attribute.getText(NAME), attribute));
  }

  boolean hasInput(int index) {
    return index < inputs.size() && !inputs.get(index).isEmpty();
  }

  long readInteger(String name, long defaultValue) {
    return takeAttribute(name).map(attribute -> attribute.getInteger(INTEGER)).orElse(defaultValue);
  }

  long[] readIntegers(String name) {
    return takeAttribute(name)
        .map(attribute -> attribute.listIntegers(INTEGERS))
        .orElse(new long[0]);
  }

  double readFloat(String name, double defaultValue) {
    return takeAttribute(name)
        .map(attribute -> Arrays.stream(attribute.listFloats(FLOAT)).findFirst().orElse(0))
        .orElse(defaultValue);
  }

  String readText(String name, String defaultValue) {
    return takeAttribute(name).map(attribute -> attribute.getText(TEXT)).orElse(defaultValue);
  }

  OnnxTensor readFloats(String name, double... defaultValues) {
    return OnnxTensor.ofValues(
        takeAttribute(name).map(attribute -> attribute.listFloats(FLOATS)).orElse(defaultValues));
  }

  Optional<OnnxTensor> readTensor(String name) {
    return takeAttribute(name).map(attribute -> OnnxTensor.read(attribute.getMessage(TENSOR)));
  }

  /** Ignores attributes that do not affect a prediction. */
  void skipAttributes(String... names) {
    Arrays.stream(names).forEach(unreadAttributes::remove);
  }

  void checkAllAttributesRead() {
    TreeModel.requireSupported(
        unreadAttributes.isEmpty(), "the attributes " + unreadAttributes.keySet());
  }

  private Optional<ProtoMessage> takeAttribute(String name) {
    return Optional.ofNullable(unreadAttributes.remove(name));
  }
}
