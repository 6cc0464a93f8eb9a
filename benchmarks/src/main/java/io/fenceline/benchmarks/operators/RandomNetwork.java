package io.fenceline.benchmarks.operators;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/** Writes the ONNX file of a float32 network with 158, 256, 64 and 1 units, and random weights. */
public final class RandomNetwork {
  public static final int FEATURE_COUNT = 158;

  private static final int[] UNIT_COUNTS = {FEATURE_COUNT, 256, 64, 1};
  private static final int FLOAT_TYPE = 1;

  private RandomNetwork() {}

  /** The numbers are the fields of onnx.proto. {@code activation} is an operator's name. */
  public static byte[] encodeFile(String activation) {
    var random = new SplittableRandom(1);
    var shape = new Message().add(1, new Message()).add(1, new Message().add(1, FEATURE_COUNT));
    var type = new Message().add(1, new Message().add(1, FLOAT_TYPE).add(2, shape));
    var graph = new Message().add(11, new Message().add(1, "x0").add(2, type));
    for (int layer = 1; layer < UNIT_COUNTS.length; layer++) {
      int inputCount = UNIT_COUNTS[layer - 1];
      int unitCount = UNIT_COUNTS[layer];
      graph.add(5, createTensor("w" + layer, inputCount, unitCount, random));
      graph.add(5, createTensor("b" + layer, 1, unitCount, random));
      graph.add(1, createNode("MatMul", "p" + layer, "x" + (layer - 1), "w" + layer));
      graph.add(1, createNode("Add", "s" + layer, "p" + layer, "b" + layer));
      graph.add(1, createNode(unitCount > 1 ? activation : "Identity", "x" + layer, "s" + layer));
    }
    graph.add(12, new Message().add(1, "x" + (UNIT_COUNTS.length - 1)));
    return new Message().add(1, 8).add(7, graph).fields.build().toByteArray();
  }

  private static Message createNode(String operator, String output, String... inputs) {
    var node = new Message().add(4, operator).add(2, output);
    for (String input : inputs) {
      node.add(1, input);
    }
    return node;
  }

  private static Message createTensor(
      String name, int rowCount, int columnCount, SplittableRandom random) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Float.BYTES * rowCount * columnCount).order(ByteOrder.LITTLE_ENDIAN);
    while (bytes.hasRemaining()) {
      bytes.putFloat((float) (random.nextGaussian() / Math.sqrt(rowCount)));
    }
    return new Message()
        .add(1, rowCount)
        .add(1, columnCount)
        .add(2, FLOAT_TYPE)
        .add(8, name)
        .add(9, ByteString.copyFrom(bytes.array()));
  }

  private static final class Message {
    final UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();

    Message add(int number, int value) {
      fields.mergeVarintField(number, value);
      return this;
    }

    Message add(int number, ByteString value) {
      fields.mergeField(number, Field.newBuilder().addLengthDelimited(value).build());
      return this;
    }

    Message add(int number, String value) {
      return add(number, ByteString.copyFromUtf8(value));
    }

    Message add(int number, Message value) {
      return add(number, value.fields.build().toByteString());
    }
  }
}
