package io.fenceline.flow.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.JacksonIOException;

/** One version of a model for {@code predict}. Immutable. */
public sealed interface Model permits TreeModel, NetworkModel {
  /** That of a float64 network, and of the link {@link TreeModel.Link#SIGNED_SQUARE}. */
  int NETWORK_FORMAT_VERSION = 4;

  /** That of a network with a {@link NetworkModel.Kind#DENSE_FLOAT32} layer. */
  int NEWEST_FORMAT_VERSION = 5;

  /** A model's record text, and the chunks of its attachment unless the text has everything. */
  record Encoded(String text, @Nullable ContentHash attachmentHash, List<byte[]> chunks) {}

  int featureCount();

  /** Is empty if the model file has none. */
  List<String> featureNames();

  Encoded encode();

  /** Returns the attachment that a model from {@link #decode} names, if it has one. */
  default @Nullable ContentHash findAttachmentHash() {
    return switch (this) {
      case TreeModel trees -> trees.treesHash();
      case NetworkModel network -> network.parametersHash();
    };
  }

  /**
   * Reads a file that XGBoost saved as JSON, one that LightGBM saved as text, or an ONNX file.
   *
   * @param missing the {@code missing=} of the training, which can be NaN; null if it was not
   *     stated
   */
  static Model parseFile(InputStream content, @Nullable Double missing) throws IOException {
    byte[] signature = content.readNBytes(4_096);
    String text = new String(signature, UTF_8);
    var whole = new SequenceInputStream(new ByteArrayInputStream(signature), content);
    try {
      if (text.matches("(?s)\\s*\\{\\s*\".*")) {
        return XgboostReader.readModel(new ModelFile(whole), missing);
      }
      if (!text.startsWith("tree") && !OnnxReader.hasSignature(signature)) {
        throw new IllegalArgumentException(
            "unknown file format. Save it with save_model(\"model.json\") in XGBoost, or save_model(\"model.txt\") in LightGBM, or export it to ONNX");
      }
      if (missing != null && !missing.isNaN()) {
        throw new IllegalArgumentException(
            "missing=%s applies only to XGBoost. A LightGBM or ONNX file records its missing values, so omit --missing"
                .formatted(missing));
      }
      return text.startsWith("tree")
          ? LightGbmReader.readModel(new ModelFile(whole))
          : OnnxReader.readModel(whole);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (RuntimeException e) {
      throw toReadError(e);
    }
  }

  /** Reads the text of {@link #encode}. */
  static Model decode(String text) {
    record Header(int formatVersion, @Nullable List<NetworkModel.Layer> layers) {}
    try {
      Header header = Codec.fromJson(text, Header.class);
      TreeModel.requireSupported(
          header.formatVersion() >= 1 && header.formatVersion() <= NEWEST_FORMAT_VERSION,
          "formatVersion=" + header.formatVersion());
      return header.layers() == null
          ? Codec.fromJson(text, TreeModel.class)
          : Codec.fromJson(text, NetworkModel.class);
    } catch (RuntimeException e) {
      throw toReadError(e);
    }
  }

  private static FencelineException toReadError(RuntimeException cause) {
    return cause instanceof FencelineException known
            && known.getErrorCode() == ErrorCode.LIMIT_EXCEEDED
        ? known
        : new FencelineException(
            ErrorCode.INVALID_INPUT, "Cannot read the model: " + cause.getMessage(), cause);
  }
}
