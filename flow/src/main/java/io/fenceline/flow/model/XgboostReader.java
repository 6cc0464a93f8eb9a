package io.fenceline.flow.model;

import io.fenceline.core.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Reads XGBoost's JSON model format. */
final class XgboostReader {
  private record Tree(
      int[] leftChildren,
      int[] rightChildren,
      int[] splitIndices,
      float[] splitConditions,
      boolean[] defaultLeft,
      int @Nullable [] splitType) {}

  /** The pattern of the known fields of each object, by its JSON pointer from the learner. */
  private static final Map<String, String> LEARNER_FIELDS =
      Map.of(
          "", "attributes|feature_(names|types)|gradient_booster|learner_model_param|objective",
          "/learner_model_param", "base_score|boost_from_average|num_(class|feature|target)",
          // Except for the name, an objective's fields only affect training.
          "/objective",
              "name|(reg_loss|pseudo_huber|quantile_loss|expectile_loss|poisson_regression|tweedie_regression|lambda_?rank)_param|ti\\+|tj-",
          "/gradient_booster", "name|model|gbtree|weight_drop",
          "/gradient_booster/gbtree", "name|model");

  private static final Map<String, String> ENSEMBLE_FIELDS =
      Map.of(
          "", "cats|gbtree_model_param|iteration_indptr|tree_info|trees|weight_drop",
          "/gbtree_model_param", "num_(parallel_tree|trees)|size_leaf_vector");

  private static final Map<String, String> TREE_FIELDS =
      Map.of(
          "",
              "base_weights|categories(_nodes|_segments|_sizes)?|default_left|id|leaf_child_counts|(left|right)_children|loss_changes|parents|split_(conditions|indices|type)|sum_hessian|tree_param",
          "/tree_param", "num_(deleted|feature|nodes)|size_leaf_vector");

  private static final float MIN_PROBABILITY = 1e-6f;

  /** Changes a probability by at most 1e-6. */
  private static final double BIAS_TOLERANCE = 4e-6;

  private final ModelFile content;
  private boolean hasTrees;
  private boolean isCategorical;

  private XgboostReader(ModelFile content) {
    this.content = content;
  }

  static TreeModel readModel(ModelFile content, @Nullable Double missing) {
    return new XgboostReader(content).readFile(missing);
  }

  private TreeModel readFile(@Nullable Double statedMissing) {
    JsonNode file;
    try (JsonParser parser = createJsonReader().createParser(content)) {
      parser.nextToken();
      file = readObject(parser);
      TreeModel.requireSupported(parser.nextToken() == null, "text after the model");
    }
    JsonNode learner = file.required("learner");
    JsonNode parameters = learner.required("learner_model_param");
    TreeModel.requireSupported(
        parameters.path("num_class").asInt(0) <= 1 && parameters.path("num_target").asInt(1) == 1,
        "a model with several outputs");
    TreeModel.Link link = findLink(learner.requiredAt("/objective/name").asString());
    JsonNode booster = learner.required("gradient_booster");
    requireKnownFields("the file", file, Map.of("", "learner|version"));
    requireKnownFields("learner", learner, LEARNER_FIELDS);
    checkBestIteration(learner);
    // Newer releases put base_score in brackets. It is a prediction, so the link is inverted.
    float baseScore =
        Float.parseFloat(parameters.required("base_score").asString().replaceAll("[\\[\\]]", ""));
    double bias =
        switch (link) {
          case IDENTITY -> baseScore;
          case LOGISTIC -> computeLogit(baseScore, isWrittenSince(file, 3, 2));
          case EXPONENTIAL -> StrictMath.log(baseScore);
          case SIGNED_SQUARE -> throw new IllegalStateException("XGBoost has no link " + link);
        };
    List<List<TreeNode>> trees = readTrees(booster);
    checkFrameCategories(learner);
    double missing = resolveMissingValue(learner, statedMissing);
    Double missingValue = Double.isNaN(missing) ? null : missing;
    return new TreeModel(
        missingValue == null ? TreeModel.FORMAT_VERSION : TreeModel.MISSING_VALUE_FORMAT_VERSION,
        TreeModel.Library.XGBOOST,
        parameters.required("num_feature").asInt(),
        bias,
        1,
        link,
        trees,
        learner.path("feature_names").valueStream().map(JsonNode::asString).toList(),
        null,
        missingValue);
  }

  private static boolean isWrittenSince(JsonNode file, int... release) {
    return Arrays.compare(
            file.path("version").valueStream().mapToInt(JsonNode::asInt).toArray(), release)
        >= 0;
  }

  /**
   * XGBoost computes the odds in float32. The float64 result is kept where they agree, so that such
   * a file equals the version that an earlier release stored for it.
   */
  private static double computeLogit(float baseScore, boolean isClamped) {
    float probability =
        isClamped ? Math.clamp(baseScore, MIN_PROBABILITY, 1 - MIN_PROBABILITY) : baseScore;
    double logit = -StrictMath.log(1 / probability - 1);
    double exactLogit = -StrictMath.log(1.0 / baseScore - 1);
    return Math.abs(logit - exactLogit) <= BIAS_TOLERANCE ? exactLogit : logit;
  }

  /** Only the scikit-learn interface before XGBoost 2.0 saves its {@code missing}. */
  private static float resolveMissingValue(JsonNode learner, @Nullable Double stated) {
    JsonNode recorded =
        createJsonReader()
            .readTree(learner.at("/attributes/scikit_learn").asString("{}"))
            .path("missing");
    if (recorded.isMissingNode()) {
      if (stated == null) {
        throw new IllegalArgumentException(
            "the XGBoost file does not record the missing= value of its training, on which its scores depend. Pass --missing NaN if it was trained with XGBoost's default, and otherwise that value, such as --missing 0");
      }
      return stated.floatValue();
    }
    float value = recorded.isNull() ? Float.NaN : (float) recorded.asDouble();
    if (stated != null && Float.compare(stated.floatValue() + 0f, value + 0f) != 0) {
      throw new IllegalArgumentException(
          "the file records missing=%s, but the request has missing=%s. Omit --missing"
              .formatted(value, stated));
    }
    return value;
  }

  /** XGBoost derives names and these types from a data frame, even if it saves no categories. */
  private void checkFrameCategories(JsonNode learner) {
    JsonNode types = learner.path("feature_types");
    if (isCategorical
        && !learner.path("feature_names").isEmpty()
        && (types.valueStream().anyMatch(type -> type.asString().matches("float|int|i"))
            || types.valueStream().allMatch(type -> type.asString().equals("c")))) {
      throw new IllegalArgumentException(
          "its feature_types are those of a data frame with a category column, whose codes the file does not record. Train it on the codes that the flow passes, with feature_types of only 'q' and 'c'. If it was trained on those codes, set booster.feature_types to such a list, or booster.feature_names to None if all are 'c', and save it again");
    }
  }

  /** A categorical split has the condition NaN. */
  private static ObjectReader createJsonReader() {
    return Codec.getJsonMapper().reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);
  }

  /** {@code Booster.predict} uses all trees, but the scikit-learn interface stops at the best. */
  private void checkBestIteration(JsonNode learner) {
    JsonNode bestIteration = learner.at("/attributes/best_iteration");
    int treesPerIteration = learner.findPath("num_parallel_tree").asInt(1);
    // Before XGBoost 1.6, only this attribute tells a forest's size.
    int bestTreeCount = learner.at("/attributes/best_ntree_limit").asInt(0);
    if (!bestIteration.isMissingNode()
        && bestTreeCount != content.getTrees().size()
        && (bestIteration.asInt() + 1L) * treesPerIteration < content.getTrees().size()) {
      throw new IllegalArgumentException(
          "it has trees after best_iteration=%d, which only some of XGBoost's interfaces use. Save booster[: booster.best_iteration + 1], or call booster.set_attr(best_iteration=None) to use all trees"
              .formatted(bestIteration.asInt()));
    }
  }

  /** Passes the elements of the field {@code trees} to {@link #content}, and leaves it empty. */
  private JsonNode readObject(JsonParser parser) {
    ObjectNode object = Codec.getJsonMapper().createObjectNode();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token == JsonToken.START_ARRAY && name.equals("trees")) {
        TreeModel.requireSupported(!hasTrees, "a second list of trees");
        hasTrees = true;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          addTree(parser.readValueAsTree());
        }
        object.putArray(name);
      } else {
        object.set(
            name, token == JsonToken.START_OBJECT ? readObject(parser) : parser.readValueAsTree());
      }
    }
    return object;
  }

  private void addTree(JsonNode tree) {
    requireKnownFields("tree", tree, TREE_FIELDS);
    TreeModel.requireSupported(
        tree.at("/tree_param/size_leaf_vector").asInt(1) <= 1, "a model with several outputs");
    isCategorical |= !tree.path("categories").isEmpty();
    content.addTree(
        readNodes(Codec.getJsonMapper().treeToValue(tree, Tree.class), readCategories(tree)));
  }

  private static void requireKnownFields(
      String section, JsonNode object, Map<String, String> patterns) {
    patterns.forEach((pointer, pattern) ->
        TreeModel.requireKnownFields(
            section + pointer, object.at(pointer).propertyNames(), pattern));
  }

  private static TreeModel.Link findLink(String objective) {
    return switch (objective) {
      case "reg:squarederror",
          "reg:squaredlogerror",
          "reg:pseudohubererror",
          "reg:absoluteerror",
          "reg:quantileerror",
          "reg:expectileerror",
          "rank:pairwise",
          "rank:ndcg",
          "rank:map" ->
          TreeModel.Link.IDENTITY;
      case "binary:logistic", "reg:logistic" -> TreeModel.Link.LOGISTIC;
      case "count:poisson", "reg:gamma", "reg:tweedie" -> TreeModel.Link.EXPONENTIAL;
      default -> throw new IllegalArgumentException("objective=" + objective + " is not supported");
    };
  }

  private List<List<TreeNode>> readTrees(JsonNode booster) {
    String name = booster.required("name").asString();
    boolean isDart = name.equals("dart");
    TreeModel.requireSupported(isDart || name.equals("gbtree"), "booster=" + name);
    JsonNode ensemble = booster.requiredAt(isDart ? "/gbtree/model" : "/model");
    requireKnownFields("model", ensemble, ENSEMBLE_FIELDS);
    // From XGBoost 3.3 on, a dart model is a gbtree whose ensemble has the weights.
    JsonNode weights =
        isDart || booster.has("weight_drop")
            ? booster.required("weight_drop")
            : ensemble.path("weight_drop");
    TreeModel.requireSupported(ensemble.required("trees").isArray(), "trees that are no list");
    List<List<TreeNode>> trees = content.getTrees();
    int treeCount = trees.size();
    TreeModel.requireSupported(
        weights.size() == treeCount || (weights.isEmpty() && !isDart),
        "weight_drop with %s weights for %s trees".formatted(weights.size(), treeCount));
    CategoricalSplit.requirePlainCodes(!isCategorical || ensemble.at("/cats/enc").isEmpty());
    for (int index = 0; index < weights.size(); index++) {
      double weight = weights.required(index).asDouble();
      trees.set(
          index,
          PackedTree.of(
              trees.get(index).stream()
                  .map(node -> node.isLeaf() ? TreeNode.createLeaf(weight * node.value()) : node)
                  .toList()));
    }
    return trees;
  }

  /** Returns the bounds of each categorical split, by the index of its node. */
  private static Map<Integer, List<Double>> readCategories(JsonNode tree) {
    int[] categories = tree.path("categories").valueStream().mapToInt(JsonNode::asInt).toArray();
    Map<Integer, List<Double>> boundsByNode = new HashMap<>();
    long boundCount = 0;
    for (int index = 0; index < tree.path("categories_nodes").size(); index++) {
      int start = tree.required("categories_segments").required(index).asInt();
      int end = start + tree.required("categories_sizes").required(index).asInt();
      List<Double> bounds =
          CategoricalSplit.listBounds(Arrays.stream(categories, start, end), Math.nextDown(0.0));
      boundCount += bounds.size();
      CategoricalSplit.checkNodeCount(boundCount);
      boundsByNode.put(tree.required("categories_nodes").required(index).asInt(), bounds);
    }
    TreeModel.requireSupported(
        categories.length == 0 || !boundsByNode.isEmpty(), "a categorical split without a node");
    return boundsByNode;
  }

  private static List<TreeNode> readNodes(Tree tree, Map<Integer, List<Double>> boundsByNode) {
    Map<Integer, CategoricalSplit> splits = new HashMap<>();
    List<TreeNode> nodes = new ArrayList<>();
    for (int index = 0; index < tree.leftChildren().length; index++) {
      int left = tree.leftChildren()[index];
      int right = tree.rightChildren()[index];
      float condition = tree.splitConditions()[index];
      if (left >= 0 && tree.splitType() != null && tree.splitType()[index] != 0) {
        List<Double> bounds =
            Objects.requireNonNull(
                boundsByNode.get(index), "a categorical split has no categories");
        splits.put(index, new CategoricalSplit(bounds, right, left, !tree.defaultLeft()[index]));
      } else {
        TreeModel.requireSupported(
            left < 0 ? Float.isFinite(condition) : !Float.isNaN(condition),
            "split_condition=" + condition);
      }
      int feature = tree.splitIndices()[index];
      int missing = tree.defaultLeft()[index] ? left : right;
      if (left < 0) {
        nodes.add(TreeNode.createLeaf(condition));
      } else if (condition == Float.NEGATIVE_INFINITY) {
        // No value is below it. A threshold is inclusive, so the children are swapped instead.
        nodes.add(
            new TreeNode(
                feature, Double.MAX_VALUE, /* left= */ right, /* right= */ left, missing, false));
      } else {
        // XGBoost selects the left child for float32 values strictly below the condition.
        nodes.add(new TreeNode(feature, Math.nextDown(condition), left, right, missing, false));
      }
    }
    return CategoricalSplit.expandSplits(nodes, splits);
  }
}
