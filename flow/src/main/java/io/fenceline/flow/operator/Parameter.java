package io.fenceline.flow.operator;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One parameter of an operator. A required parameter is passed by position or by name, and an
 * optional one by name.
 *
 * @param minimum the inclusive lower bound of an integer or number
 * @param maximum the inclusive upper bound of an integer or number, or of a list's length
 * @param defaultValue a number, a string in double quotes, or the name of the earlier parameter
 *     whose value is the default
 */
public record Parameter(
    String name,
    Kind kind,
    boolean required,
    double minimum,
    double maximum,
    @Nullable String defaultValue) {
  /** The greatest bar count, and the greatest lookback of a flow. */
  public static final int MAX_BAR_COUNT = 1_000_000;

  public static final int MAX_LIST_LENGTH = 1_000;

  public static final Parameter N = barCount("n", 1);
  public static final Parameter MIN_COUNT =
      integer("min_count", 1, Integer.MAX_VALUE).withDefault("n");
  public static final Parameter SCOPE = of("scope", Kind.SCOPE).withDefault(null);
  public static final Parameter BY = of("by", Kind.GROUP).withDefault(null);
  public static final Parameter WHERE = of("where", Kind.CONDITION).withDefault(null);
  public static final Parameter MAX_AGE = of("max_age", Kind.DURATION);
  public static final Parameter QUANTILE = number("q", 0, 1);
  public static final Parameter REGRESSORS = of("x", Kind.VALUE_LIST);
  public static final Parameter HORIZON = barCount("horizon", 0).withDefault("1");
  public static final Parameter INTERCEPT = integer("intercept", 0, 1).withDefault("1");
  public static final Parameter RIDGE = number("ridge", 0, Double.MAX_VALUE).withDefault("0");

  public static final Parameter REFIT = of("refit", Kind.REFIT).withDefault(null);

  public static final Parameter FIXED_EFFECTS = of("fixed_effects", Kind.GROUP).withDefault(null);

  /** If it is passed, it is the last argument, and the options contain its name. */
  public static final Parameter WEIGHT = of("weight", Kind.VALUE).withDefault(null);

  /** What an argument must be. */
  public enum Kind {
    /** A numeric expression. */
    VALUE,
    /** A numeric or string expression. All such arguments of a call have the same type. */
    ANY_VALUE,
    /** A string expression. */
    STRING,
    /** A bracketed list of numeric expressions. */
    VALUE_LIST,
    /** All remaining positional arguments, as numeric expressions. */
    VARIADIC,
    /** The key-bound expression that groups a cross-section, or a list of them. */
    GROUP,
    /** The record expression that selects an aggregate's records. */
    CONDITION,
    /** The name of an input. */
    INPUT,
    INTEGER,
    /** The position, from 1, of an element of the preceding list, or 0 if the minimum allows it. */
    LIST_POSITION,
    NUMBER,
    DURATION,
    SCOPE,
    /** A string literal that is not empty. */
    SEPARATOR,
    /** The string "session". */
    REFIT
  }

  public static Parameter of(String name, Kind kind) {
    return new Parameter(name, kind, true, 0, 0, null);
  }

  public static Parameter barCount(String name, int minimum) {
    return integer(name, minimum, MAX_BAR_COUNT);
  }

  public static Parameter integer(String name, int minimum, int maximum) {
    return new Parameter(name, Kind.INTEGER, true, minimum, maximum, null);
  }

  static Parameter valueList(String name, int maxLength) {
    return new Parameter(name, Kind.VALUE_LIST, true, 1, maxLength, null);
  }

  public static Parameter listPosition(String name, int minimum) {
    return new Parameter(name, Kind.LIST_POSITION, true, minimum, MAX_LIST_LENGTH, null);
  }

  public static Parameter number(String name, double minimum, double maximum) {
    return new Parameter(name, Kind.NUMBER, true, minimum, maximum, null);
  }

  /** Makes the parameter optional. With a null {@code value}, an omitted argument stays absent. */
  Parameter withDefault(@Nullable String value) {
    return new Parameter(name, kind, false, minimum, maximum, value);
  }

  public static String formatSignature(String operatorName, List<Parameter> parameters) {
    return parameters.stream()
        .map(Parameter::formatUsage)
        .collect(joining(", ", operatorName + "(", ")"));
  }

  private String formatUsage() {
    if (!required) {
      return name + " = " + Objects.requireNonNullElse(defaultValue, "...");
    }
    return switch (kind) {
      case VALUE_LIST -> "[" + name + "1, ...]";
      case VARIADIC -> name + ", ...";
      default -> name;
    };
  }
}
