package io.fenceline.reference;

import io.fenceline.flow.kernel.FailureKernels;
import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.NetworkModel;
import io.fenceline.flow.model.TreeModel;
import io.fenceline.flow.model.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scores one row at a time, with models whose text holds all their trees or parameters. */
final class ReferenceModels {
  private final Map<String, Model> modelsByText = new HashMap<>();

  double predictValue(String text, double[] features) {
    Model model = modelsByText.computeIfAbsent(text, Model::decode);
    if (model.featureCount() != features.length) {
      return FailureKernels.encodeFailure(
          "The model version has featureCount=" + model.featureCount());
    }
    return switch (model) {
      case TreeModel ensemble -> scoreTrees(ensemble, features);
      case NetworkModel network -> scoreNetwork(network, features);
    };
  }

  private static double scoreTrees(TreeModel model, double[] features) {
    double sum = model.bias();
    for (List<TreeNode> tree : model.trees()) {
      TreeNode node = tree.getFirst();
      while (node.feature() >= 0) {
        double x = features[node.feature()];
        x =
            model.library() == TreeModel.Library.XGBOOST
                ? (float) x
                : Math.abs(x) <= 1e-35f ? 0 : x;
        boolean isMissing =
            Double.isNaN(x)
                || (x == 0 && node.zeroIsMissing())
                || (model.missingValue() != null && x == model.missingValue());
        node =
            tree.get(isMissing ? node.missing() : x <= node.value() ? node.left() : node.right());
      }
      sum += node.value();
    }
    double score = model.scale() * sum;
    return switch (model.link()) {
      case IDENTITY -> score;
      case LOGISTIC -> 1 / (1 + StrictMath.exp(-score));
      case EXPONENTIAL -> StrictMath.exp(score);
      case SIGNED_SQUARE -> Math.signum(score) * score * score;
    };
  }

  private static double scoreNetwork(NetworkModel model, double[] features) {
    List<double[]> values = new ArrayList<>(List.of(features));
    double[][] parameters = model.readParameters(_ -> Stream.empty());
    for (NetworkModel.Layer layer : model.layers()) {
      double[] all = parameters[values.size() - 1];
      int stride = all.length / layer.unitCount();
      values.add(
          IntStream.range(0, layer.unitCount())
              .mapToDouble(unit ->
                  computeUnit(
                      layer,
                      unit,
                      values,
                      Arrays.copyOfRange(all, unit * stride, (unit + 1) * stride)))
              .toArray());
    }
    return values.getLast()[0];
  }

  private static double computeUnit(
      NetworkModel.Layer layer, int unit, List<double[]> values, double[] parameters) {
    double[] inputs = values.get(layer.input());
    double x = layer.kind().isDense() ? Double.NaN : inputs[unit];
    return switch (layer.kind()) {
      case DENSE ->
          parameters[0]
              + ReferenceStatistics.computeDotProduct(
                  inputs, Arrays.copyOfRange(parameters, 1, parameters.length));
      case DENSE_FLOAT32 -> {
        float sum = (float) parameters[0];
        for (int input = 0; input < inputs.length; input++) {
          sum += (float) inputs[input] * (float) parameters[1 + input];
        }
        yield sum;
      }
      case SCALE -> (x - parameters[0]) * parameters[1] + parameters[2];
      case IMPUTE -> Double.compare((float) x + 0.0, parameters[0] + 0.0) == 0 ? parameters[1] : x;
      case LEAKY_RELU -> x < 0 ? parameters[0] * x : x;
      case RELU -> x < 0 ? 0 : x;
      case TANH -> StrictMath.tanh(x);
      case SIGMOID -> 1 / (1 + StrictMath.exp(-x));
      case SUM -> x + values.get(layer.otherInput())[unit];
    };
  }
}
