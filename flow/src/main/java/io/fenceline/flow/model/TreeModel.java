package io.fenceline.flow.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.operator.Parameter;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An ensemble of decision trees, whose prediction is link(scale * (bias + the trees' leaf values)).
 *
 * <p>Invariant: each child's index is greater than its parent's, so scoring terminates. Immutable.
 *
 * @param featureNames empty if the model file has none
 */
public record TreeModel(
    int formatVersion,
    Library library,
    int featureCount,
    double bias,
    double scale,
    Link link,
    List<List<TreeNode>> trees,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> featureNames) {
  public static final int FORMAT_VERSION = 1;

  /** The library that trained the model, which decides how features are rounded. */
  public enum Library {
    XGBOOST,
    LIGHTGBM;

    double roundFeature(double value) {
      return switch (this) {
        case XGBOOST -> (float) value;
        case LIGHTGBM -> Math.abs(value) <= 1e-35f ? 0 : value;
      };
    }
  }

  /** Maps the ensemble's sum to the prediction. */
  public enum Link {
    IDENTITY,
    LOGISTIC,
    EXPONENTIAL
  }

  private record Header(int formatVersion) {}

  public TreeModel {
    requireSupported(
        featureCount >= 1 && featureCount <= Parameter.MAX_LIST_LENGTH,
        "featureCount=" + featureCount);
    for (List<TreeNode> tree : trees) {
      Objects.checkIndex(0, tree.size());
      for (int index = 0; index < tree.size(); index++) {
        TreeNode node = tree.get(index);
        IntSummaryStatistics children =
            IntStream.of(node.left(), node.right(), node.missing()).summaryStatistics();
        if (!node.isLeaf()
            && (node.feature() >= featureCount
                || children.getMin() <= index
                || children.getMax() >= tree.size())) {
          throw new IllegalArgumentException(
              "node %s of a tree is invalid: %s".formatted(index, node));
        }
      }
    }
  }

  /** Reads a file that XGBoost saved as JSON, or that LightGBM saved as text. */
  public static TreeModel parseFile(String text) {
    return readModel(() -> {
      if (text.startsWith("tree")) {
        return LightGbmReader.readModel(text);
      }
      if (text.matches("(?s)\\s*\\{\\s*\".*")) {
        return XgboostReader.readModel(text);
      }
      throw new IllegalArgumentException(
          "unknown file format. Save it with save_model(\"model.json\") in XGBoost, or save_model(\"model.txt\") in LightGBM");
    });
  }

  /** Inverts {@link #encode}. */
  public static TreeModel decode(String text) {
    return readModel(() -> {
      int version = Codec.fromJson(text, Header.class).formatVersion();
      requireSupported(version == FORMAT_VERSION, "formatVersion=" + version);
      return Codec.fromJson(text, TreeModel.class);
    });
  }

  /** Returns the text that a {@link ModelDataset} stores. */
  public String encode() {
    return Codec.toJson(this);
  }

  private static TreeModel readModel(Supplier<TreeModel> reader) {
    try {
      return reader.get();
    } catch (RuntimeException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT, "Cannot read the model: " + e.getMessage(), e);
    }
  }

  /** A field that a later release of a library added could change the scores. */
  static void requireKnownFields(String section, Collection<String> names, String knownNames) {
    for (String name : names) {
      if (!name.matches(knownNames)) {
        throw new IllegalArgumentException(
            "%s has the unknown field '%s', which could affect the scores. Save the model with an earlier release of its library"
                .formatted(section, name));
      }
    }
  }

  static void requireSupported(boolean supported, String feature) {
    if (!supported) {
      throw new IllegalArgumentException(feature + " is not supported");
    }
  }
}
