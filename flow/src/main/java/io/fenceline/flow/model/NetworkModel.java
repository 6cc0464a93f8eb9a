package io.fenceline.flow.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A feed-forward network. Value 0 is the features, and value i + 1 is the result of layer i. The
 * last value has one unit, which is the prediction.
 *
 * @param parameters those of all layers in order, as big-endian float64; empty if they are stored
 *     apart
 * @param parametersHash null unless the parameters are stored apart
 */
public record NetworkModel(
    int formatVersion,
    int featureCount,
    List<Layer> layers,
    byte[] parameters,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ContentHash parametersHash)
    implements Model {
  /** A record's text is copied into each block of bars, so it stays small. */
  private static final int MAX_INLINE_BYTE_COUNT = 64 << 10;

  private static final int CHUNK_BYTE_COUNT = 4 << 20;

  /** Training leaves dead units with such weights, whose subnormal products some CPUs emulate. */
  private static final double MIN_FLOAT32_WEIGHT = 0x1p-100;

  /** What a layer computes from its input x, and its parameters for each of its units. */
  public enum Kind {
    /** A bias, and then a weight for each unit of x. */
    DENSE,
    /** As {@link #DENSE}, with x, each product and each sum rounded to float32. */
    DENSE_FLOAT32,
    /** (x - the first parameter) * the second + the third. */
    SCALE,
    /** The second parameter where x, rounded to float32, equals the first; null equals null. */
    IMPUTE,
    /** x, times the parameter where x is negative. */
    LEAKY_RELU,
    RELU,
    TANH,
    SIGMOID,
    /** x plus the value {@code otherInput}. */
    SUM;

    public boolean isDense() {
      return this == DENSE || this == DENSE_FLOAT32;
    }
  }

  /** {@code input} and {@code otherInput} are the numbers of earlier values. */
  public record Layer(Kind kind, int input, int otherInput, int unitCount) {}

  @Override
  public List<String> featureNames() {
    return List.of();
  }

  /** Returns the network that release 0.6.0 reads from the same file. */
  public NetworkModel withFloat64Layers() {
    List<Layer> float64Layers =
        layers.stream()
            .map(layer ->
                layer.kind().isDense()
                    ? new Layer(Kind.DENSE, layer.input(), layer.otherInput(), layer.unitCount())
                    : layer)
            .toList();
    return new NetworkModel(
        NETWORK_FORMAT_VERSION, featureCount, float64Layers, parameters, parametersHash);
  }

  public int getUnitCount(int value) {
    return value == 0 ? featureCount : layers.get(value - 1).unitCount();
  }

  /** Returns the parameters of each layer. {@code chunkReader} reads an attachment. */
  public double[][] readParameters(Function<ContentHash, Stream<byte[]>> chunkReader) {
    byte[] bytes = parameters;
    if (parametersHash != null) {
      var attachment = new ByteArrayOutputStream();
      chunkReader.apply(parametersHash).forEach(attachment::writeBytes);
      bytes = attachment.toByteArray();
    }
    DoubleBuffer numbers = ByteBuffer.wrap(bytes).asDoubleBuffer();
    double[][] byLayer = new double[layers.size()][];
    for (int index = 0; index < byLayer.length; index++) {
      Layer layer = layers.get(index);
      byLayer[index] = new double[layer.unitCount() * countUnitParameters(layer)];
      double[] values = byLayer[index];
      numbers.get(values);
      if (layer.kind() == Kind.DENSE_FLOAT32) {
        Arrays.setAll(values, i -> Math.abs(values[i]) < MIN_FLOAT32_WEIGHT ? 0 : values[i]);
      }
    }
    return byLayer;
  }

  private int countUnitParameters(Layer layer) {
    return switch (layer.kind()) {
      case DENSE, DENSE_FLOAT32 -> 1 + getUnitCount(layer.input());
      case SCALE -> 3;
      case IMPUTE -> 2;
      case LEAKY_RELU -> 1;
      case RELU, TANH, SIGMOID, SUM -> 0;
    };
  }

  @Override
  public Encoded encode() {
    if (parameters.length <= MAX_INLINE_BYTE_COUNT) {
      return new Encoded(Codec.toJson(this), null, List.of());
    }
    List<byte[]> chunks = new ArrayList<>();
    for (int start = 0; start < parameters.length; start += CHUNK_BYTE_COUNT) {
      chunks.add(
          Arrays.copyOfRange(
              parameters, start, Math.min(parameters.length, start + CHUNK_BYTE_COUNT)));
    }
    ContentHash hash = ContentHash.of(parameters);
    return new Encoded(
        Codec.toJson(new NetworkModel(formatVersion, featureCount, layers, new byte[0], hash)),
        hash,
        chunks);
  }
}
