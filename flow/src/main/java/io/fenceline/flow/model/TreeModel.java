package io.fenceline.flow.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.flow.operator.Parameter;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An ensemble of decision trees, whose prediction is link(scale * (bias + the trees' leaf values)).
 *
 * <p>Invariant: each child's index is greater than its parent's, so scoring terminates. Immutable.
 *
 * @param featureNames empty if the model file has none
 * @param treesHash null unless the trees are stored apart, in which case {@code trees} is empty
 * @param missingValue a rounded feature value that counts as null, if there is one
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
        List<String> featureNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ContentHash treesHash,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double missingValue)
    implements Model {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_FILE_BYTE_COUNT = 256 << 20;

  /** That of a model with a {@code treesHash}. */
  private static final int DETACHED_FORMAT_VERSION = 2;

  /** That of a model with a {@code missingValue}. */
  static final int MISSING_VALUE_FORMAT_VERSION = 3;

  /** A record's text is copied into each block of bars, so it stays below about 1 MiB. */
  private static final int MAX_INLINE_NODE_COUNT = 25_000;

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
    EXPONENTIAL,
    /** The square, with the sign of the sum. */
    SIGNED_SQUARE
  }

  public TreeModel {
    requireSupported(
        featureCount >= 1 && featureCount <= Parameter.MAX_LIST_LENGTH,
        "featureCount=" + featureCount);
    trees.forEach(tree -> checkTree(tree, featureCount));
  }

  static void checkTree(List<TreeNode> tree, int featureCount) {
    Objects.checkIndex(0, tree.size());
    for (int index = 0; index < tree.size(); index++) {
      TreeNode node = tree.get(index);
      if (!node.isLeaf()
          && (node.feature() >= featureCount
              || Math.min(node.left(), node.right()) <= index
              || Math.max(node.left(), node.right()) >= tree.size())) {
        throw new IllegalArgumentException(
            "node %s of a tree is invalid: %s".formatted(index, node));
      }
    }
  }

  public TreeModel withFeatureNames(List<String> names) {
    return new TreeModel(
        formatVersion,
        library,
        featureCount,
        bias,
        scale,
        link,
        trees,
        names,
        treesHash,
        missingValue);
  }

  @Override
  public Encoded encode() {
    if (trees.stream().mapToLong(List::size).sum() <= MAX_INLINE_NODE_COUNT) {
      return new Encoded(Codec.toJson(this), null, List.of());
    }
    List<byte[]> chunks = PackedTree.encodeChunks(trees);
    MessageDigest digest = ContentHash.createDigest();
    chunks.forEach(digest::update);
    ContentHash hash = ContentHash.fromDigest(digest);
    var detached =
        new TreeModel(
            Math.max(formatVersion, DETACHED_FORMAT_VERSION),
            library,
            featureCount,
            bias,
            scale,
            link,
            List.of(),
            featureNames,
            hash,
            missingValue);
    return new Encoded(Codec.toJson(detached), hash, chunks);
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
