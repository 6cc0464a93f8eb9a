package io.fenceline.flow.plan;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the adjustments whose direction contradicts the name of their column. They are not refused,
 * because columns have no unit, and the same text is right for inverse ratios.
 */
public final class ReversedAdjustments {
  private static final Set<String> PRICE_WORDS =
      Set.of("price", "open", "high", "low", "close", "bid", "ask", "vwap");
  private static final Set<String> QUANTITY_WORDS =
      Set.of("volume", "size", "quantity", "qty", "shares");

  private ReversedAdjustments() {}

  /** Returns a note on each such column. */
  public static List<String> describeAdjustments(Plan plan) {
    return plan.getNodes().stream()
        .flatMap(node -> describeNode(plan, node).stream())
        .distinct()
        .toList();
  }

  private static Optional<String> describeNode(Plan plan, Node node) {
    if (!(node instanceof Node.Elementwise call)) {
      return Optional.empty();
    }
    List<Node> operands = call.arguments().stream().map(plan.getNodes()::get).toList();
    if (call.operator().getName().equals("/")) {
      return findColumn(operands, QUANTITY_WORDS)
          .map(column -> formatNote(column, "divided", "price", "quantity"));
    }
    return call.operator().getName().equals("*")
        ? findColumn(operands, PRICE_WORDS)
            .or(() -> findColumn(operands.reversed(), PRICE_WORDS))
            .map(column -> formatNote(column, "multiplied", "quantity", "price"))
        : Optional.empty();
  }

  /** Finds a column that ends with one of {@code words}, if a factor follows its aggregate. */
  private static Optional<String> findColumn(List<Node> operands, Set<String> words) {
    return operands.getLast() instanceof Node.AdjustmentFactor
            && operands.getFirst() instanceof Node.Aggregate aggregate
            && aggregate.value() instanceof RecordExpression.Column(String name, _)
            && words.contains(name.toLowerCase(Locale.ROOT).replaceFirst(".*[^a-z]", ""))
        ? Optional.of(aggregate.input().getLabel() + "." + name)
        : Optional.empty();
  }

  private static String formatNote(
      String column, String operation, String adjustedKind, String namedKind) {
    return "'%s' is %s by the split factor like a %s, but is named like a %s. If a ratio of 2 doubles the shares, the adjustment is reversed: declare the column with 'adjust %s'. If the ratios are inverse, also write 'by 1 / DATASET.COLUMN'"
        .formatted(column, operation, adjustedKind, namedKind, namedKind);
  }
}
