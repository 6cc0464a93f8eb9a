package io.fenceline.flow.check;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.model.FeatureNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the arguments of {@code predict} with the model's feature names. A model is trained on
 * outputs, so an argument has the name of any output with the same value. Not thread-safe.
 */
final class FeatureOrderChecker {
  private final List<BoundCall> calls = new ArrayList<>();

  void addPrediction(BoundCall call) {
    calls.add(call);
  }

  void checkPredictions(Map<String, Argument> outputs, FlowEnvironment environment) {
    Map<ContentHash, List<String>> outputNames = new HashMap<>();
    outputs.forEach((name, output) ->
        outputNames
            .computeIfAbsent(output.requireTerm().getHash(), _ -> new ArrayList<>())
            .add(name));
    for (BoundCall call : calls) {
      String model =
          ((Value.Dataset) call.findArgument("model").orElseThrow().value()).input().name();
      for (List<String> featureNames : environment.listFeatureNames(model)) {
        List<String> argumentNames =
            call.getOperands().stream()
                .map(argument -> selectName(argument, outputNames, featureNames))
                .toList();
        if (FeatureNames.isReordered(argumentNames, featureNames)) {
          throw call.getPosition()
              .createError(
                  "The features %s are in another order than in model '%s'"
                      .formatted(argumentNames, model),
                  "List them in the model's order: %s.".formatted(featureNames));
        }
      }
    }
  }

  private static String selectName(
      Argument argument, Map<ContentHash, List<String>> outputNames, List<String> featureNames) {
    List<String> candidates =
        outputNames.getOrDefault(argument.requireTerm().getHash(), List.of()).stream()
            .filter(name -> FeatureNames.containsName(featureNames, name))
            .toList();
    return candidates.isEmpty() || candidates.contains(argument.name())
        ? argument.name()
        : candidates.getFirst();
  }
}
