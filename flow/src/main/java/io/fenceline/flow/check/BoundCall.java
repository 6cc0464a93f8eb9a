package io.fenceline.flow.check;

import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.syntax.Expression;
import io.fenceline.flow.syntax.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The arguments of one call, matched with the operator's parameters and validated. */
final class BoundCall {
  private static final int MAX_REGRESSOR_COUNT = 64;
  private static final int MAX_GROUP_COUNT = 8;

  private final OperatorDefinition operator;
  private final Position position;
  private final Map<String, Argument> arguments;
  private final List<Argument> operands = new ArrayList<>();
  private final Map<String, Object> options = new HashMap<>();

  BoundCall(OperatorDefinition operator, Expression.Call call, List<Argument> checkedArguments) {
    this(
        operator,
        call.position(),
        ArgumentMatcher.matchArguments(operator.getParameters(), call, checkedArguments));
  }

  private BoundCall(
      OperatorDefinition operator, Position position, Map<String, Argument> arguments) {
    this.operator = operator;
    this.position = position;
    this.arguments = arguments;
    for (Parameter parameter : operator.getParameters()) {
      Argument argument = arguments.get(parameter.name());
      String defaultValue = parameter.defaultValue();
      if (argument != null) {
        bindArgument(parameter, argument);
      } else if (defaultValue != null && defaultValue.startsWith("\"")) {
        options.put(parameter.name(), defaultValue.substring(1, defaultValue.length() - 1));
      } else if (defaultValue != null) {
        options.put(
            parameter.name(),
            Objects.requireNonNullElseGet(
                options.get(defaultValue), () -> Double.valueOf(defaultValue)));
      }
    }
  }

  /** Returns a call of {@code other} with these arguments, some added or replaced. */
  BoundCall bindTo(OperatorDefinition other, Map<String, Argument> replacements) {
    Map<String, Argument> merged = new HashMap<>(arguments);
    merged.putAll(replacements);
    return new BoundCall(other, position, merged);
  }

  OperatorDefinition getOperator() {
    return operator;
  }

  Position getPosition() {
    return position;
  }

  /** Returns the expression arguments in order, with lists flattened, without by and where. */
  List<Argument> getOperands() {
    return operands;
  }

  Options getOptions() {
    return new Options(options);
  }

  Optional<Argument> findArgument(String parameterName) {
    return Optional.ofNullable(arguments.get(parameterName));
  }

  /** Returns the elements of a list argument, or none if it is absent. */
  List<Argument> listElements(String parameterName) {
    return findArgument(parameterName)
        .map(list -> ((Value.Elements) list.value()).elements())
        .orElse(List.of());
  }

  /** Streams the expressions of {@code by} and of the other arguments that group keys. */
  Stream<Argument> streamGroups() {
    return operator.getParameters().stream()
        .filter(parameter -> parameter.kind() == Parameter.Kind.GROUP)
        .flatMap(parameter -> findArgument(parameter.name()).stream())
        .flatMap(groups -> listGroups(groups).stream());
  }

  private void bindArgument(Parameter parameter, Argument argument) {
    String name = parameter.name();
    switch (parameter.kind()) {
      case VALUE -> {
        operands.add(argument.requireNumber());
        if (!parameter.required()) {
          options.put(name, 1.0);
        }
      }
      case ANY_VALUE -> bindAnyValue(argument);
      case STRING -> operands.add(argument.requireString());
      case VALUE_LIST, VARIADIC -> bindList(parameter, argument);
      case GROUP -> listGroups(argument).forEach(group -> group.requireGroupTerm(name));
      case CONDITION -> argument.requireNumber();
      case INPUT ->
          argument.requireKind(
              Value.Dataset.class,
              "the name of an input",
              "input my_model, then predict(my_model, [x1, x2])");
      case INTEGER, NUMBER -> options.put(name, readNumber(parameter, argument));
      case LIST_POSITION ->
          options.put(
              name,
              readNumber(
                  Parameter.integer(name, (int) parameter.minimum(), operands.size() - 1),
                  argument));
      case DURATION -> options.put(name, readDuration(name, argument));
      case SEPARATOR -> options.put(name, readSeparator(argument));
      case SCOPE -> options.put(name, readScope(argument));
      case REFIT -> options.put(name, readRefit(argument));
    }
  }

  /** Returns the elements of a {@code by} list, or the one expression. */
  static List<Argument> listGroups(Argument by) {
    if (!(by.value() instanceof Value.Elements(List<Argument> elements))) {
      return List.of(by);
    }
    if (elements.isEmpty() || elements.size() > MAX_GROUP_COUNT) {
      throw by.position()
          .createError(
              "The list has %s elements".formatted(elements.size()),
              "'by' takes 1 to %s.".formatted(MAX_GROUP_COUNT));
    }
    return elements;
  }

  private void bindAnyValue(Argument argument) {
    ValueType type = argument.requireOperand().getType();
    if (!operands.isEmpty() && operands.getFirst().requireOperand().getType() != type) {
      throw position.createError(
          "'%s' cannot compare a string with a number".formatted(operator),
          "Put string literals in double quotes, and test for null with is_null(x).");
    }
    operands.add(argument);
  }

  private void bindList(Parameter parameter, Argument argument) {
    List<Argument> elements =
        argument.requireKind(Value.Elements.class, "a list", "[x1, x2]").elements();
    int maxLength =
        operator.getParameters().contains(Parameter.RIDGE)
            ? MAX_REGRESSOR_COUNT
            : parameter.maximum() > 0 ? (int) parameter.maximum() : Parameter.MAX_LIST_LENGTH;
    if (elements.isEmpty() || elements.size() > maxLength) {
      throw argument
          .position()
          .createError(
              "The list has %s elements".formatted(elements.size()),
              "'%s' takes 1 to %s.".formatted(operator, maxLength));
    }
    elements.forEach(element -> operands.add(element.requireNumber()));
  }

  private double readNumber(Parameter parameter, Argument argument) {
    double number = argument.requireConstant(parameter.name());
    boolean integer = parameter.kind() == Parameter.Kind.INTEGER;
    if (number < parameter.minimum()
        || number > parameter.maximum()
        || (integer && number != Math.rint(number))) {
      throw argument
          .position()
          .createError(
              "%s = %s is invalid for '%s'"
                  .formatted(parameter.name(), formatNumber(number), operator),
              "Write %s %s."
                  .formatted(integer ? "an integer" : "a number", formatRange(parameter)));
    }
    return number + 0.0;
  }

  private static String formatRange(Parameter parameter) {
    if (parameter.maximum() < Double.MAX_VALUE) {
      return "from %s to %s"
          .formatted(formatNumber(parameter.minimum()), formatNumber(parameter.maximum()));
    }
    return parameter.minimum() == Double.MIN_VALUE
        ? "above 0"
        : "of at least " + formatNumber(parameter.minimum());
  }

  private static String formatNumber(double number) {
    return number == Math.rint(number) && Math.abs(number) < 1e15
        ? Long.toString((long) number)
        : Double.toString(number);
  }

  private static long readDuration(String name, Argument argument) {
    long nanos = argument.requireKind(Value.TimeSpan.class, "a duration for " + name, "5m").nanos();
    if (nanos == 0) {
      throw argument
          .position()
          .createError(name + " is 0, which no record satisfies", "Write at least 1ms.");
    }
    return nanos;
  }

  private static String readSeparator(Argument argument) {
    String text = argument.requireText("separator");
    if (text.isEmpty()) {
      throw argument
          .position()
          .createError("The separator is empty", "Write the --key-separator of the import.");
    }
    return text;
  }

  private static String readRefit(Argument argument) {
    String text = argument.requireText("refit");
    if (!text.equals("session")) {
      throw argument
          .position()
          .createError(
              "Unknown refit \"%s\"".formatted(text),
              "Write \"session\", or omit it to refit at every bar.");
    }
    return text;
  }

  private static Scope readScope(Argument argument) {
    String text = argument.requireText("scope");
    return switch (text) {
      case "session" -> Scope.SESSION;
      case "time_of_day" -> Scope.TIME_OF_DAY;
      default ->
          throw argument
              .position()
              .createError(
                  "Unknown scope \"%s\"".formatted(text), "Write \"session\" or \"time_of_day\".");
    };
  }
}
