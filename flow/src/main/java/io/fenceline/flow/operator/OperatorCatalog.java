package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.GroupPairKernel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** The compiler analyzes calls by name from version 5 on. */
  private static final Set<OperatorDefinition> ANALYZED_DEFINITIONS =
      Stream.of(LanguageVersion.values())
          .filter(version -> version.isAtLeast(LanguageVersion.V5))
          .flatMap(version -> listDefinitions(version).stream())
          .collect(Collectors.toUnmodifiableSet());

  /** Combines two elements of a {@code by} list. A flow cannot name it. */
  public static final OperatorDefinition GROUP_PAIR =
      OperatorDefinition.define(Family.ELEMENTWISE, "#pair", "A code for x and y.")
          .anyValues("x", "y")
          .kernel(_ -> new GroupPairKernel())
          .build();

  private OperatorCatalog() {}

  /**
   * Tells whether no function or plug-in may have {@code name}. They may hide an operator that was
   * added later, so that a new operator breaks no flow.
   */
  public static boolean isReservedName(String name) {
    return ALL_VERSIONS.stream()
        .anyMatch(operator ->
            operator.getSince() == LanguageVersion.V1 && operator.getName().equals(name));
  }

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

  /** Tells whether {@code operator} is built in, and was not superseded before version 5. */
  public static boolean isAnalyzed(OperatorDefinition operator) {
    return ANALYZED_DEFINITIONS.contains(operator);
  }

  /** Returns the current definitions, in the order of the operator reference. */
  public static List<OperatorDefinition> getDefinitions() {
    return DEFINITIONS;
  }

  public static OperatorDefinition getDefinition(String name) {
    return Objects.requireNonNull(DEFINITIONS_BY_NAME.get(name), name);
  }
}
