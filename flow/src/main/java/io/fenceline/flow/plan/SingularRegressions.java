package io.fenceline.flow.plan;

import io.fenceline.flow.operator.Options;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/** Finds the regressions that the text of a flow shows to be singular, or likely to be. */
public final class SingularRegressions {
  /** Stands for the intercept among the ids of a linear combination. */
  private static final int CONSTANT_ID = -1;

  private static final int MAX_DEPTH = 6;

  private final Plan plan;

  private SingularRegressions(Plan plan) {
    this.plan = plan;
  }

  /** Returns a note on each such regression. */
  public static List<String> describeRegressions(Plan plan) {
    var regressions = new SingularRegressions(plan);
    Set<List<Integer>> visitedArguments = new HashSet<>();
    List<String> notes = new ArrayList<>();
    for (int id = 0; id < plan.getNodes().size(); id++) {
      Node node = plan.getNodes().get(id);
      Options options =
          switch (node) {
            case Node.CrossSection call when !call.operator().isFallible() -> call.options();
            case Node.TimeSeries call when !call.operator().isFallible() -> call.options();
            case Node.Panel call -> call.options();
            default -> Options.NONE;
          };
      if (options.contains("ridge")
          && options.getDouble("ridge") == 0
          && visitedArguments.add(node.arguments())) {
        String name = plan.describeNode(id);
        regressions
            .findProblem(node, options)
            .ifPresent(problem -> notes.add("The regression %s %s".formatted(name, problem)));
      }
    }
    return notes;
  }

  private Optional<String> findProblem(Node node, Options options) {
    List<Integer> variables =
        Node.Panel.omitWeight(
            node instanceof Node.CrossSection call ? call.values() : node.arguments(), options);
    List<Integer> regressors = variables.subList(1, variables.size());
    List<Map<Integer, Double>> basis = new ArrayList<>();
    if (options.getInt("intercept") != 0) {
      basis.add(Map.of(CONSTANT_ID, 1.0));
    }
    for (int index = 0; index < regressors.size(); index++) {
      Map<Integer, Double> terms = new TreeMap<>();
      addTerms(terms, ReturnNoise.findValueId(plan, regressors.get(index)), 1, node, 0);
      if (!addIfIndependent(basis, terms)) {
        return Optional.of(
            "is always singular, and so null: regressor %d is a linear function of the earlier ones and the intercept. Remove it, or add a ridge"
                .formatted(index + 1));
      }
    }
    return node instanceof Node.CrossSection
            && regressors.stream().filter(this::isStringTest).count() > 2
        ? Optional.of(
            "has indicators of groups as regressors. It is singular, and so null, whenever one group is empty. Pass the groups as fixed_effects instead")
        : Optional.empty();
  }

  /** Adds {@code factor} times a node, as a linear combination of other nodes. */
  private void addTerms(
      Map<Integer, Double> terms, int id, double factor, Node regression, int depth) {
    Node node = plan.getNodes().get(id);
    List<Integer> arguments = node.arguments();
    String name =
        node instanceof Node.Elementwise call && depth < MAX_DEPTH ? call.operator().getName() : "";
    if (node instanceof Node.Constant(double value)) {
      terms.merge(CONSTANT_ID, factor * value, Double::sum);
    } else if (regression instanceof Node.CrossSection call
        && (plan.getTyping(id).global() || call.by().equals(OptionalInt.of(id)))) {
      // Any irrational value will do for a number that is constant within the sample.
      terms.merge(CONSTANT_ID, factor * Math.sqrt(id + Math.PI), Double::sum);
    } else if (name.equals("+") || name.equals("-")) {
      addTerms(terms, arguments.getFirst(), factor, regression, depth + 1);
      addTerms(
          terms, arguments.getLast(), name.equals("+") ? factor : -factor, regression, depth + 1);
    } else if (name.equals("negate")) {
      addTerms(terms, arguments.getFirst(), -factor, regression, depth + 1);
    } else if (name.equals("*")
        && plan.getNodes().get(arguments.getFirst()) instanceof Node.Constant(double value)) {
      addTerms(terms, arguments.getLast(), factor * value, regression, depth + 1);
    } else if ((name.equals("*") || name.equals("/"))
        && plan.getNodes().get(arguments.getLast()) instanceof Node.Constant(double value)) {
      addTerms(
          terms,
          arguments.getFirst(),
          name.equals("*") ? factor * value : factor / value,
          regression,
          depth + 1);
    } else {
      terms.merge(id, factor, Double::sum);
    }
  }

  /** Orthonormalizes {@code terms} against {@code basis}, and adds what is left of it. */
  private static boolean addIfIndependent(
      List<Map<Integer, Double>> basis, Map<Integer, Double> terms) {
    // The intercept absorbs a constant of any size.
    if (!basis.isEmpty() && basis.getFirst().keySet().equals(Set.of(CONSTANT_ID))) {
      terms.remove(CONSTANT_ID);
    }
    double initialSquare = multiplyTerms(terms, terms);
    for (Map<Integer, Double> direction : basis) {
      double projection = multiplyTerms(terms, direction);
      direction.forEach((id, value) -> terms.merge(id, -projection * value, Double::sum));
    }
    double square = multiplyTerms(terms, terms);
    terms.replaceAll((_, value) -> value / Math.sqrt(square));
    basis.add(terms);
    return !(square <= 1e-24 * initialSquare);
  }

  private static double multiplyTerms(Map<Integer, Double> left, Map<Integer, Double> right) {
    return right.entrySet().stream()
        .mapToDouble(term -> term.getValue() * left.getOrDefault(term.getKey(), 0.0))
        .sum();
  }

  private boolean isStringTest(int id) {
    return plan.getNodes().get(id) instanceof Node.Elementwise call
        && call.operator().getName().equals("==")
        && call.arguments().stream()
            .anyMatch(argument -> plan.getNodes().get(argument) instanceof Node.Text);
  }
}
