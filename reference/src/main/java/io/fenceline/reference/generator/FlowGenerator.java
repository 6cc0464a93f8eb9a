package io.fenceline.reference.generator;

import static java.util.stream.Collectors.joining;

import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.reference.TestCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Generates valid flows over the datasets of {@link DataGenerator}. Calls are derived from the
 * operator catalog, so a new operator is covered without a change here. Not thread-safe.
 */
public final class FlowGenerator {
  private static final String FACTOR = "split_invariant(adjustment_factor(splits.ratio))";
  private static final Map<String, List<String>> NUMBER_COLUMNS =
      Map.of(
          "trades",
          List.of(
              "trades.price",
              "trades.price",
              "trades.size",
              "trades.in_session",
              "(trades.venue != \"a\")",
              "least(floor((trades.known_time - trades.event_time) / 60), 8)"),
          "quotes",
          List.of("quotes.bid", "quotes.ask"),
          "listing",
          List.of("listing.active", "is_null(listing.sector)", "(listing.sector == \"b\")"));

  private final SplittableRandom random;
  private final Precision precision;
  private final StringBuilder text = new StringBuilder();

  /** The names of the key-bound definitions so far. */
  private final List<String> names = new ArrayList<>();

  private final boolean hasCalendar;
  private boolean callsPython;

  private FlowGenerator(SplittableRandom random, Precision precision) {
    this.random = random;
    this.precision = precision;
    this.hasCalendar = random.nextBoolean();
  }

  public static String generateFlow(SplittableRandom random, Precision precision) {
    var generator = new FlowGenerator(random, precision);
    generator.addHeader();
    generator.addDefinitions();
    return generator.text.toString();
  }

  /**
   * Generates a flow that also calls the Python plug-in {@code probe}, which has the arguments x
   * and y, the option {@code limit}, and the outputs {@code digest} and {@code total}.
   */
  public static String generatePythonFlow(SplittableRandom random) {
    var generator = new FlowGenerator(random, Precision.QUANTIZED);
    generator.callsPython = true;
    generator.addHeader();
    generator.addLine("plugin probe");
    generator.addDefinitions();
    return generator.text.toString();
  }

  /**
   * Generates a flow whose operators read each other directly, without the masks and rounding that
   * {@link #generateFlow} puts between them. It keeps the definitions that compile.
   */
  public static String generateNestedFlow(SplittableRandom random, TestCatalog catalog) {
    var generator = new FlowGenerator(random, Precision.FULL);
    generator.addHeader();
    generator.addNestedDefinitions(catalog);
    return generator.text.toString();
  }

  /** Generates a flow that publishes statistics of random definitions by group. */
  public static String generateGroupedFlow(SplittableRandom random) {
    var generator = new FlowGenerator(random, Precision.QUANTIZED);
    generator.addHeader();
    generator.addDefinitions();
    String group = generator.generateArgument(Parameter.BY, generator::chooseName);
    String definitions = generator.text.toString().replaceAll("(?m)^(output|filter) .*\n", "");
    var text = new StringBuilder(definitions + "key " + group + "\n");
    for (int index = random.nextInt(3); index >= 0; index--) {
      text.append(
          "output y%s = %s(%s, by = %s)\n"
              .formatted(
                  index,
                  generator.choose("cs_sum", "cs_mean", "cs_median", "cs_max", "cs_count"),
                  generator.chooseName(),
                  group));
    }
    return text.toString();
  }

  private void addNestedDefinitions(TestCatalog catalog) {
    names.addAll(List.of("last(trades.price)", "sum(trades.size)"));
    int nameCount = random.nextInt(4, 12);
    while (names.size() < nameCount) {
      String name = "x" + names.size();
      String definition = "let %s = %s".formatted(name, generateNestedExpression());
      String output = "output y%s = %s".formatted(names.size(), name);
      try {
        catalog.compileFlow(text + definition + "\n" + output);
      } catch (CompileException _) {
        continue;
      }
      addLine(definition);
      names.add(name);
      if (names.size() == nameCount || random.nextInt(3) == 0) {
        addLine(output);
      }
    }
  }

  private String generateNestedExpression() {
    String name = chooseName();
    return switch (random.nextInt(9)) {
      case 8 ->
          "lag(%s(%s, %s, min_count = 1, scope = \"time_of_day\"), 1, scope = \"time_of_day\")"
              .formatted(choose("ts_mean", "ts_median"), name, random.nextInt(1, 4));
      case 0 -> "abs(%s) / lag(%s, %s) - 1".formatted(generateOperand(), name, random.nextInt(3));
      case 1 -> generateNestedRank(name);
      case 2 -> "ts_sum(%s, %s, min_count = 1)".formatted(name, random.nextInt(2, 12));
      case 3 ->
          "%s(%s, %s%s)"
              .formatted(
                  choose(
                      "ts_median", "ts_rank", "ts_std", "ts_mean", "ts_decay_linear", "ts_argmax"),
                  name,
                  random.nextInt(2, choose(10, 150)),
                  choose("", ", min_count = 2"));
      default -> generateBarExpression();
    };
  }

  /** The groups of the last choice change their values with every bar. */
  private String generateNestedRank(String name) {
    String by =
        choose("", ", by = " + generateString(), ", by = bar_index() + sign(last(quotes.bid))");
    return "ts_sum(cs_rank(%s%s), %s, min_count = 1)".formatted(name, by, random.nextInt(1, 12));
  }

  private void addHeader() {
    int barSeconds = choose(60, 60, 90, 120, 300);
    addLine("flow generated");
    addLine(
        "input trades"
            + (random.nextInt(8) == 0
                ? " keys [\"SPY\", \"NA\", \"ÅLB\", \"Zeta\", \"ABSENT\"]"
                : ""));
    addLine("input quotes" + (random.nextInt(8) == 0 ? " keys [\"AAA\", \"NA\", \"0700\"]" : ""));
    addLine("input listing\ninput splits" + (hasCalendar ? "\ncalendar TEST" : ""));
    addLine("bar %ss\nwindow %ss".formatted(barSeconds, barSeconds * choose(1, 1, 2, 5, 9)));
    addLine("delay " + choose("0s", "0s", "500ms", "1m", "200s"));
  }

  private void addDefinitions() {
    boolean summary = random.nextInt(8) == 0;
    int definitionCount = random.nextInt(4, 12);
    for (int index = 0; index < definitionCount; index++) {
      String name = "x" + index;
      addLine(
          "let raw_%s = %s"
              .formatted(name, index < 2 ? generateAggregate() : generateBarExpression()));
      boolean published = random.nextInt(3) == 0 || index == definitionCount - 1;
      // The mask makes every definition key-bound, and so a valid argument of every operator.
      String value = quantizeValue("raw_" + name);
      addLine(
          "let %s = %s"
              .formatted(
                  name,
                  index < 2
                      ? value
                      : "if(latest(1, 30m, where = not is_null(trades.size)), %s, null)"
                          .formatted(value)));
      names.add(name);
      if (published) {
        addLine(
            "output y%s = %s"
                .formatted(index, summary ? "cs_mean(%s)".formatted(name) : "raw_" + name));
      }
    }
    if (!summary) {
      addLine("output presence = " + chooseName());
      if (random.nextInt(5) == 0) {
        addLine("filter coalesce(%s, 1) > 0".formatted(chooseName()));
      }
    }
  }

  /** The offset is far from all simple fractions, so a rounding error does not cross a step. */
  private String quantizeValue(String value) {
    return precision == Precision.FULL
        ? value
        : "(floor(clip(%s, -32, 32) * 8 + 0.3183098861) / 8)".formatted(value);
  }

  private String generateBarExpression() {
    if (callsPython && (names.size() == 2 || random.nextInt(6) == 0)) {
      // The digest exceeds the range of the other values.
      return choose("probe_total(%s)", "(probe_digest(%s) / 268435456)")
          .replace(
              "%s",
              "%s, %s, %s, 1000".formatted(chooseName(), generateOperand(), random.nextInt(1, 5)));
    }
    return switch (random.nextInt(14)) {
      case 0 -> generateAggregate();
      case 1, 2 -> generateCall(Family.ELEMENTWISE, this::generateOperand);
      case 3, 4, 5, 6, 7 -> generateCall(Family.TIME_SERIES, () -> markRestated(generateOperand()));
      case 8, 9, 10 ->
          random.nextInt(12) == 0
              ? generateCall(Family.PANEL, () -> markRestated(chooseName()))
              : generateCall(Family.CROSS_SECTION, this::chooseName);
      // The window then visits steps that only the first release needs.
      default ->
          choose("%s", "lag(%s, 3)", "ts_sum(%s, 12, min_count = 1)")
              .replace("%s", "first_release(" + generateOperand() + ")");
    };
  }

  /** A gateway can refuse a lag or a forecast whose argument is not marked. */
  private static String markRestated(String expression) {
    return "restated(" + expression + ")";
  }

  /** Generates a short expression of any typing. */
  private String generateOperand() {
    String name = chooseName();
    return switch (random.nextInt(26)) {
      case 0 -> choose("0", "1", "2.5", "-1", "null");
      case 1 -> "coalesce(%s, 1)".formatted(name);
      case 2 -> "is_null(%s)".formatted(choose(name, generateString()));
      case 3 -> "at_key(%s, \"%s\")".formatted(name, choose("SPY", "SPY", "NA", "ABSENT"));
      case 4 -> "cs_max(%s)".formatted(name);
      case 5 ->
          hasCalendar
              ? choose("bar_of_session()", "(bar_index() / 8)", "day_of_week()")
              : "(bar_index() - 7 * floor(bar_index() / 7))";
      case 6 ->
          quantizeValue(
              choose(
                  // split_invariant lets the compiler accept the factor beside any value.
                  "(%s + 0 * is_null(%s))".formatted(FACTOR, name),
                  "(%s / (%s + is_null(%s)))".formatted(name, FACTOR, name)));
      case 7 ->
          "(%s %s %s)"
              .formatted(
                  generateString(), choose("==", "!="), choose("\"a\"", "\"z\"", generateString()));
      case 8 -> "(%s + at_key(%s, %s))".formatted(name, chooseName(), generateOtherKey());
      case 9 ->
          "(%s + ts_max(%s, 3, min_count = 1))"
              .formatted(
                  name,
                  choose("at_key(%s, %s)", "cs_min(%s, by = %s)")
                      .formatted(chooseName(), generateOtherKey()));
      default -> name;
    };
  }

  /** Names a key of {@link DataGenerator#KEYS}, or one that ends in digits, for some keys. */
  private String generateOtherKey() {
    return choose(
        "key()",
        "concat(%s, \"aa\")".formatted(generateString()),
        "concat(key_part(1, separator = \"%s\"), \"%s\")"
            .formatted(choose("1", "3", "A", "N"), choose("0", "0", "AAA", "SPY")));
  }

  private String generateString() {
    return choose(
        "latest(listing.sector, 1d)",
        "latest(listing.sector, 30m)",
        "last(trades.venue)",
        "first(trades.venue)");
  }

  private String generateAggregate() {
    String dataset = choose("trades", "trades", "quotes");
    return generateCall(Family.AGGREGATE, () -> generateRecordExpression(dataset, 2));
  }

  private String generateRecordExpression(String dataset, int depth) {
    String column = choose(Objects.requireNonNull(NUMBER_COLUMNS.get(dataset)));
    return switch (depth == 0 ? -1 : random.nextInt(8)) {
      case 0 ->
          quantizeValue(
              generateCall(Family.ELEMENTWISE, () -> generateRecordExpression(dataset, depth - 1)));
      case 1 ->
          "previous(%s, %s, n = %s)"
              .formatted(
                  generateRecordExpression(dataset, depth - 1),
                  chooseDuration(),
                  choose(1, 1, 1, depth + 1));
      case 2 ->
          "(%s - asof(%s, %s))"
              .formatted(
                  column,
                  generateRecordExpression(choose("quotes", "trades", "listing"), depth - 1),
                  chooseDuration());
      default -> column;
    };
  }

  private String generateCall(Family family, Supplier<String> operands) {
    OperatorDefinition operator =
        choose(
            OperatorCatalog.getDefinitions().stream()
                .filter(definition -> definition.getFamily() == family)
                .toList());
    if (operator.getName().equals("cs_optimize")) {
      return generateOptimization(operands);
    }
    List<String> arguments = new ArrayList<>();
    for (Parameter parameter : operator.getParameters()) {
      if (parameter.required()) {
        arguments.add(generateArgument(parameter, operands));
      } else if (random.nextInt(10) < (parameter.equals(Parameter.MIN_COUNT) ? 8 : 3)
          && (hasCalendar || !List.of(Parameter.SCOPE, Parameter.REFIT).contains(parameter))
          && !(parameter.equals(Parameter.FIXED_EFFECTS) && arguments.contains("intercept = 0"))) {
        arguments.add(parameter.name() + " = " + generateArgument(parameter, operands));
      }
    }
    return operator.getName().matches("\\W+|and|or")
        ? "(" + String.join(" " + operator + " ", arguments) + ")"
        : "(" + operator + "(" + String.join(", ", arguments) + "))";
  }

  /** The problem is always feasible, and well conditioned. */
  private String generateOptimization(Supplier<String> operands) {
    Supplier<String> values = () -> "clip(%s, -2, 2)".formatted(operands.get());
    String alpha = values.get();
    String exposure = values.get();
    String variance = values.get();
    String bounds = choose("", ", lower = -0.25, upper = 0.5", ", lower = -0.125");
    String group = generateString();
    String neutral = values.get();
    String constraint =
        choose(
            "",
            ", budget = 0",
            ", neutral_groups = " + group,
            ", neutral = [%s]".formatted(neutral));
    // A key that is no member must have no position.
    String previous =
        "if(is_null(%s + %s + %s + %s) or is_null(%s), 0, %s / 8)"
            .formatted(alpha, exposure, variance, neutral, group, values.get());
    return "cs_optimize(%s, [1, %s], [0.5, 0.25, 0.25], 1 + abs(%s)%s%s%s)"
        .formatted(
            alpha,
            exposure,
            variance,
            bounds,
            constraint,
            choose("", ", cost = 0.25, previous = " + previous));
  }

  private String generateArgument(Parameter parameter, Supplier<String> operands) {
    return switch (parameter.kind()) {
      case VALUE, ANY_VALUE -> operands.get();
      case CONDITION -> operands.get() + " > 0.5";
      case VARIADIC -> generateList(operands);
      case VALUE_LIST -> "[" + generateList(operands) + "]";
      case GROUP ->
          choose(
              generateString(),
              "[%s, sign(%s - 1)]".formatted(generateString(), chooseName()),
              "sign(%s - 1)".formatted(chooseName()),
              "key_part(1, separator = \"A\")",
              "0 * " + chooseName());
      case INTEGER -> {
        int range = parameter.equals(Parameter.N) ? choose(4, 12, 45) : choose(2, 2, 7);
        yield Long.toString(
            (long) Math.min(parameter.maximum(), parameter.minimum() + random.nextInt(range)));
      }
      case LIST_POSITION -> choose("1", Long.toString((long) parameter.minimum()));
      case REFIT -> "\"session\"";
      case NUMBER -> Double.toString(choose(parameter.minimum() == 0 ? 0.0 : 5.0, 0.3, 0.5, 1.0));
      case DURATION -> chooseDuration();
      case SCOPE -> choose("\"session\"", "\"time_of_day\"");
      case INPUT, STRING, SEPARATOR ->
          throw new IllegalArgumentException("Cannot generate " + parameter);
    };
  }

  private String generateList(Supplier<String> operands) {
    return Stream.generate(operands).limit(random.nextInt(1, 4)).collect(joining(", "));
  }

  private String chooseDuration() {
    return choose("1ms", "45s", "1m", "3m", "20m", "400d");
  }

  /** Prefers the newest definition, so that operators nest deeply. */
  private String chooseName() {
    return random.nextBoolean() ? names.getLast() : choose(names);
  }

  @SafeVarargs
  private <T> T choose(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }
}
