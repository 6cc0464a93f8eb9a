package io.fenceline.flow.check;

import io.fenceline.flow.kernel.NoiseFloor;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Lowers the cross-sectional calls, some of them to several nodes. */
record CrossSectionLowering(PlanBuilder builder, CallLowering lowering) {
  Term lowerCall(BoundCall call) {
    List<Term> values = lowering.getTerms(call);
    if (values.stream().noneMatch(value -> value.getTyping().keyBound())) {
      throw Argument.createKeyBindingError(
          call.getPosition(),
          "'%s' needs a key-bound argument".formatted(call.getOperator()),
          call.getOperands());
    }
    return switch (SplitDegrees.getBuiltInName(call)) {
      case "cs_optimize" -> lowerOptimization(call);
      case "cs_intercept" -> lowerIntercept(call, values);
      default -> lowerWithFixedEffects(call, call.getOperator(), values, call.getOptions());
    };
  }

  /**
   * A regression with an intercept for each group has the slopes and residuals of one without any,
   * whose variables are centered within the groups.
   */
  private Term lowerWithFixedEffects(
      BoundCall call, OperatorDefinition operator, List<Term> values, Options options) {
    Optional<Term> by =
        call.findArgument("by")
            .flatMap(groups -> combineGroups(BoundCall.listGroups(groups).stream()));
    if (!operator.getParameters().contains(Parameter.FIXED_EFFECTS)
        || call.findArgument("fixed_effects").isEmpty()) {
      return createCall(operator, values, by, options);
    }
    if (options.getInt("intercept") == 0) {
      throw call.getPosition()
          .createError("fixed_effects gives each group an intercept", "Remove 'intercept = 0'.");
    }
    Term membership = values.stream().reduce(this::keepIfPresent).orElseThrow();
    List<Term> centered = new ArrayList<>(values);
    for (int index = 0; index < Node.Panel.omitWeight(values, options).size(); index++) {
      Term value = keepIfPresent(values.get(index), membership);
      Term deviation = lowering.createElementwise("-", value, createGroupMean(call, value));
      boolean isChecked =
          index > 0
              && options.getDouble("ridge") == 0
              && lowering.getVersion().isAtLeast(LanguageVersion.V6);
      centered.set(index, isChecked ? removeNoise(call, value, deviation, by) : deviation);
    }
    return createCall(operator, centered, by, options.with("intercept", 0.0));
  }

  /**
   * Makes a regressor 0, and so the regression singular, if the groups leave almost none of its
   * variance. The fit itself sees only the {@code deviation} from the groups' means.
   */
  private Term removeNoise(BoundCall call, Term value, Term deviation, Optional<Term> by) {
    Term mean = createMean(call, value, by);
    Term variance =
        createMean(call, createSquare(lowering.createElementwise("-", value, mean)), by);
    Term minVariance =
        lowering.createElementwise(
            "greatest",
            lowering.createElementwise("*", variance, createNumber(Regression.MIN_PIVOT_RATIO)),
            createSquare(createNoiseFloor(mean)));
    Term isKept =
        lowering.createElementwise(
            ">=", createMean(call, createSquare(deviation), by), minVariance);
    return lowering.createElementwise("*", deviation, isKept);
  }

  /** Returns the deviation that {@link NoiseFloor} defines for {@code mean}. */
  private Term createNoiseFloor(Term mean) {
    Term magnitude = lowering.createElementwise("abs", mean);
    return lowering.createElementwise(
        "greatest",
        lowering.createElementwise("*", magnitude, createNumber(NoiseFloor.ROUNDING_RATIO)),
        lowering.createElementwise(
            "least",
            lowering.createElementwise("*", magnitude, createNumber(NoiseFloor.CANCELLATION_RATIO)),
            createNumber(NoiseFloor.CANCELLATION_DEVIATION)));
  }

  private Term createSquare(Term value) {
    return lowering.createElementwise("*", value, value);
  }

  private Term lowerIntercept(BoundCall call, List<Term> values) {
    Options options = call.getOptions().with("intercept", 1.0);
    Term remainder = values.getFirst();
    for (int position = 1; position < Node.Panel.omitWeight(values, options).size(); position++) {
      Term slope =
          lowerWithFixedEffects(
              call,
              OperatorCatalog.getDefinition("cs_slope"),
              values,
              options.with("i", (double) position));
      remainder =
          lowering.createElementwise(
              "-", remainder, lowering.createElementwise("*", slope, values.get(position)));
    }
    return createGroupMean(call, remainder);
  }

  /** Returns the mean with the weight of {@code call}, within all its groups. */
  private Term createGroupMean(BoundCall call, Term value) {
    return createMean(call, value, combineGroups(call.streamGroups()));
  }

  private Term createMean(BoundCall call, Term value, Optional<Term> by) {
    Optional<Term> weight = call.findArgument("weight").map(Argument::requireTerm);
    return createCall(
        OperatorCatalog.getDefinition("cs_mean"),
        Stream.concat(Stream.of(value), weight.stream()).toList(),
        by,
        weight.isPresent() ? Options.NONE.with("weight", 1.0) : Options.NONE);
  }

  /** Lists the arguments as {@link PortfolioKernel} expects them. */
  private Term lowerOptimization(BoundCall call) {
    List<Argument> exposures = call.listElements("x");
    checkOptimization(call, exposures.size());
    Term zero = createNumber(0);
    Optional<Term> groups = combineGroups(call.streamGroups());
    List<Term> values =
        new ArrayList<>(
            List.of(
                call.getOperands().getFirst().requireKeyBoundTerm("alpha"),
                getTermOrDefault(call, "specific_variance", 0),
                getTermOrDefault(call, "lower", -Double.MAX_VALUE),
                getTermOrDefault(call, "upper", Double.MAX_VALUE),
                lowering.createElementwise("coalesce", getTermOrDefault(call, "previous", 0), zero),
                getTermOrDefault(call, "cost", 0),
                groups.orElse(zero)));
    Stream.of("x", "neutral", "covariance")
        .forEach(name -> values.addAll(listTerms(call.listElements(name))));
    Options options = call.getOptions().with("factor_count", (double) exposures.size());
    Term weight =
        createCall(
            call.getOperator(),
            values,
            Optional.empty(),
            groups.isPresent() ? options.with("neutral_groups", 1.0) : options);
    return lowering.getVersion().isAtLeast(LanguageVersion.V6)
        ? checkPositions(call, weight)
        : weight;
  }

  /**
   * Fails for a key that has a position and no weight, unless its trades cost nothing. A bar
   * without any member, such as a holiday, trades nothing.
   */
  private Term checkPositions(BoundCall call, Term weight) {
    Term previous = getTermOrDefault(call, "previous", 0);
    List<Term> parts = previous.listKeyBoundParts();
    if (parts.isEmpty()) {
      return weight;
    }
    // Only a key with records has a position, whatever the default of `previous` is.
    Term position =
        previous.getTyping().keyBound()
            ? previous
            : keepIfPresent(
                previous, lowering.createElementwise("coalesce", parts.toArray(Term[]::new)));
    Term cost =
        lowering.createElementwise("coalesce", getTermOrDefault(call, "cost", 0), createNumber(1));
    Term isDropped =
        lowering.createElementwise("and", lowering.createElementwise("is_null", weight), cost);
    Term memberCount =
        createCall(
            OperatorCatalog.getDefinition("cs_count"),
            List.of(weight),
            Optional.empty(),
            Options.NONE);
    Term dropped = keepIfPresent(lowering.createElementwise("*", position, isDropped), memberCount);
    Term checked =
        lowering.createElementwise(
            "coalesce",
            weight,
            lowering.createElementwise(FailureOperators.DROPPED_POSITION, dropped));
    // Null weights lose only the positions of a state, and strict = 0 asks for them.
    if (call.getOptions().getInt("strict") == 0 || parts.stream().noneMatch(Term::isPrior)) {
      return checked;
    }
    Term held = lowering.createElementwise("if", position, position, createNumber(Double.NaN));
    return lowering.createElementwise(
        "if", lowering.createElementwise("is_null", memberCount), held, checked);
  }

  private Term createNumber(double number) {
    return lowering.lowerNumber(number).term();
  }

  private static void checkOptimization(BoundCall call, int factorCount) {
    List<Argument> covariances = call.listElements("covariance");
    if (covariances.size() != PortfolioKernel.countCovariances(factorCount)
        || !covariances.stream().allMatch(entry -> entry.requireTerm().getTyping().global())) {
      throw call.findArgument("covariance")
          .orElseThrow()
          .position()
          .createError(
              "The covariance of %d factors must be %d global values"
                  .formatted(factorCount, PortfolioKernel.countCovariances(factorCount)),
              "List its lower triangle by rows, as ts_cov_matrix of the factors' returns does.");
    }
    Options options = call.getOptions();
    if (call.findArgument("neutral_groups").isPresent()
        && options.contains("budget")
        && options.getDouble("budget") != 0) {
      throw call.getPosition()
          .createError(
              "The constraints are infeasible: with neutral_groups, the weights sum to 0 and not to the budget",
              "To match a benchmark's groups, optimize the differences from its weights, with lower = -benchmark.");
    }
    if (options.contains("previous") && !options.contains("cost")) {
      throw call.getPosition()
          .createError("previous has no effect without a cost", "Add one, such as cost = 0.0005.");
    }
  }

  private Term getTermOrDefault(BoundCall call, String name, double defaultValue) {
    return call.findArgument(name)
        .map(Argument::requireTerm)
        .orElseGet(() -> createNumber(defaultValue));
  }

  private Term createCall(
      OperatorDefinition operator, List<Term> values, Optional<Term> by, Options options) {
    boolean isTransform = operator.getTypingRule() == TypingRule.KEY_BOUND;
    int valueCount = values.size();
    Options corrected = CorrectionOptions.addOptions(operator, options, lowering.getVersion());
    return builder.createTerm(
        isTransform
            ? Typing.KEY_BOUND
            : by.map(groups -> Typing.ofNumber(groups.getTyping().keyBound(), false))
                .orElse(Typing.GLOBAL),
        Stream.concat(values.stream(), by.stream()).toList(),
        ids ->
            new Node.CrossSection(
                operator,
                ids.subList(0, valueCount),
                by.isPresent() ? OptionalInt.of(ids.getLast()) : OptionalInt.empty(),
                corrected));
  }

  /** The code of a pair is typed as a string, so it never leaves its evaluator in a column. */
  private Optional<Term> combineGroups(Stream<Argument> groups) {
    return groups
        .map(Argument::requireTerm)
        .reduce((left, right) ->
            builder.createTerm(
                new Typing(
                    ValueType.STRING,
                    left.getTyping().keyBound() || right.getTyping().keyBound(),
                    false),
                List.of(left, right),
                ids -> new Node.Elementwise(OperatorCatalog.GROUP_PAIR, ids)));
  }

  private Term keepIfPresent(Term value, Term condition) {
    return lowering.createElementwise(FailureOperators.IF_PRESENT, value, condition);
  }

  private static List<Term> listTerms(List<Argument> arguments) {
    return arguments.stream().map(Argument::requireTerm).toList();
  }
}
