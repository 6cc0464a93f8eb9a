package io.fenceline.flow.operator;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The built-in operators. Immutable. */
public final class OperatorCatalog {
  private static final List<OperatorDefinition> ALL_VERSIONS =
      Stream.of(
              ElementwiseOperators.DEFINITIONS,
              AggregateOperators.DEFINITIONS,
              TimeSeriesOperators.DEFINITIONS,
              CrossSectionOperators.DEFINITIONS,
              SpecialOperators.DEFINITIONS,
              SupersededOperators.DEFINITIONS)
          .flatMap(List::stream)
          .toList();
  private static final List<OperatorDefinition> DEFINITIONS =
      listDefinitions(LanguageVersion.CURRENT);
  private static final Map<String, OperatorDefinition> DEFINITIONS_BY_NAME =
      DEFINITIONS.stream()
          .collect(Collectors.toUnmodifiableMap(OperatorDefinition::getName, Function.identity()));

  private OperatorCatalog() {}

  /** Returns the newest definition of each operator that exists in {@code version}. */
  public static List<OperatorDefinition> listDefinitions(LanguageVersion version) {
    Map<String, OperatorDefinition> newest = new LinkedHashMap<>();
    for (OperatorDefinition operator : ALL_VERSIONS) {
      if (version.isAtLeast(operator.getSince())) {
        newest.merge(
            operator.getName(),
            operator,
            BinaryOperator.maxBy(Comparator.comparing(OperatorDefinition::getSince)));
      }
    }
    return List.copyOf(newest.values());
  }

  /** Returns the current definitions, in the order of the operator reference. */
  public static List<OperatorDefinition> getDefinitions() {
    return DEFINITIONS;
  }

  public static OperatorDefinition getDefinition(String name) {
    return Objects.requireNonNull(DEFINITIONS_BY_NAME.get(name), name);
  }
}
