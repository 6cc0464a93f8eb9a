package io.fenceline.flow.model;

import io.fenceline.core.Codec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads XGBoost's JSON model format. */
final class XgboostReader {
  private record Tree(
      int[] leftChildren,
      int[] rightChildren,
      int[] splitIndices,
      float[] splitConditions,
      boolean[] defaultLeft,
      int @Nullable [] categories) {}

  private XgboostReader() {}

  static TreeModel readModel(String text) {
    JsonNode learner = Codec.getJsonMapper().readTree(text).required("learner");
    JsonNode parameters = learner.required("learner_model_param");
    TreeModel.requireSupported(
        parameters.path("num_class").asInt(0) <= 1 && parameters.path("num_target").asInt(1) == 1,
        "a model with several outputs");
    TreeModel.Link link = findLink(learner.requiredAt("/objective/name").asString());
    // Newer releases put base_score in brackets. It is a prediction, so the link is inverted.
    double baseScore =
        Float.parseFloat(parameters.required("base_score").asString().replaceAll("[\\[\\]]", ""));
    double bias =
        switch (link) {
          case IDENTITY -> baseScore;
          case LOGISTIC -> -StrictMath.log(1 / baseScore - 1);
          case EXPONENTIAL -> StrictMath.log(baseScore);
        };
    return new TreeModel(
        TreeModel.FORMAT_VERSION,
        TreeModel.Library.XGBOOST,
        parameters.required("num_feature").asInt(),
        bias,
        1,
        link,
        readTrees(learner.required("gradient_booster")));
  }

  private static TreeModel.Link findLink(String objective) {
    return switch (objective) {
      case "reg:squarederror",
          "reg:squaredlogerror",
          "reg:pseudohubererror",
          "reg:absoluteerror",
          "reg:quantileerror",
          "rank:pairwise",
          "rank:ndcg",
          "rank:map" ->
          TreeModel.Link.IDENTITY;
      case "binary:logistic", "reg:logistic" -> TreeModel.Link.LOGISTIC;
      case "count:poisson", "reg:gamma", "reg:tweedie" -> TreeModel.Link.EXPONENTIAL;
      default -> throw new IllegalArgumentException("objective=" + objective + " is not supported");
    };
  }

  private static List<List<TreeNode>> readTrees(JsonNode booster) {
    String name = booster.required("name").asString();
    boolean isDart = name.equals("dart");
    TreeModel.requireSupported(isDart || name.equals("gbtree"), "booster=" + name);
    List<List<TreeNode>> trees = new ArrayList<>();
    for (JsonNode tree : booster.requiredAt(isDart ? "/gbtree/model/trees" : "/model/trees")) {
      double weight =
          isDart ? booster.required("weight_drop").required(trees.size()).asDouble() : 1;
      trees.add(readNodes(Codec.getJsonMapper().treeToValue(tree, Tree.class), weight));
    }
    return trees;
  }

  private static List<TreeNode> readNodes(Tree tree, double weight) {
    TreeModel.requireSupported(
        tree.categories() == null || tree.categories().length == 0, "a categorical split");
    List<TreeNode> nodes = new ArrayList<>();
    for (int index = 0; index < tree.leftChildren().length; index++) {
      int left = tree.leftChildren()[index];
      int right = tree.rightChildren()[index];
      float condition = tree.splitConditions()[index];
      // XGBoost selects the left child for float32 values strictly below the condition.
      nodes.add(
          left < 0
              ? TreeNode.createLeaf(weight * condition)
              : new TreeNode(
                  tree.splitIndices()[index],
                  Math.nextDown(condition),
                  left,
                  right,
                  tree.defaultLeft()[index] ? left : right,
                  false));
    }
    return nodes;
  }
}
