package io.fenceline.flow.check;

import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.plan.Upstream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expresses an aggregate over an {@link Upstream} flow by ordinary nodes over its records. */
record UpstreamLowering(
    PlanBuilder builder, Input input, boolean isSummary, long maxAge, LanguageVersion version) {
  private static final RecordExpression IS_ROW =
      new RecordExpression.Column(Upstream.ROW_COLUMN, ValueType.NUMBER);

  Term lowerAggregate(
      OperatorDefinition operator, RecordExpression value, @Nullable RecordExpression where) {
    RecordExpression condition =
        where == null
            ? IS_ROW
            : new RecordExpression.Elementwise(
                OperatorCatalog.getDefinition("if"),
                List.of(IS_ROW, where, new RecordExpression.Constant(0)));
    Term term = builder.createAggregate(input, operator, value, condition, maxAge);
    if (maxAge > 0) {
      Term windowAge = selectWindowKey(createAge(new RecordExpression.Constant(1), null));
      Term nullTerm =
          builder.createTerm(
              Typing.ofNumber(true, true), List.of(), _ -> new Node.Constant(Double.NaN));
      Term isNewest = createElementwise("==", createAge(value, condition), windowAge);
      term = createElementwise("if", isNewest, term, nullTerm);
      if (version.isAtLeast(LanguageVersion.V4)) {
        // Its aggregates also have values for dropped keys, which must not activate a state.
        term = term.toOpaque();
      }
    }
    return isSummary ? selectWindowKey(term) : term;
  }

  private Term createAge(RecordExpression value, @Nullable RecordExpression where) {
    return builder.createAggregate(
        input, OperatorCatalog.getDefinition("latest_age"), value, where, maxAge);
  }

  private Term selectWindowKey(Term term) {
    return builder.createTerm(
        Typing.ofNumber(false, true),
        List.of(term),
        ids -> new Node.AtKey(ids.getFirst(), Upstream.WINDOW_KEY));
  }

  private Term createElementwise(String name, Term... arguments) {
    OperatorDefinition operator = OperatorCatalog.getDefinition(name);
    return builder.createTerm(
        Typing.KEY_BOUND, List.of(arguments), ids -> new Node.Elementwise(operator, ids));
  }
}
