package io.fenceline.flow.operator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The built-in operators. Immutable. */
public final class OperatorCatalog {
  private static final List<OperatorDefinition> DEFINITIONS =
      Stream.of(
              ElementwiseOperators.DEFINITIONS,
              AggregateOperators.DEFINITIONS,
              TimeSeriesOperators.DEFINITIONS,
              CrossSectionOperators.DEFINITIONS,
              SpecialOperators.DEFINITIONS)
          .flatMap(List::stream)
          .toList();
  private static final Map<String, OperatorDefinition> DEFINITIONS_BY_NAME =
      DEFINITIONS.stream()
          .collect(Collectors.toUnmodifiableMap(OperatorDefinition::getName, Function.identity()));

  private OperatorCatalog() {}

  /** Returns all definitions, in the order of the operator reference. */
  public static List<OperatorDefinition> getDefinitions() {
    return DEFINITIONS;
  }

  public static OperatorDefinition getDefinition(String name) {
    return Objects.requireNonNull(DEFINITIONS_BY_NAME.get(name), name);
  }
}
