package io.fenceline.flow.check;

import io.fenceline.core.record.Schema;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The checked meaning of an expression. */
sealed interface Value {
  /** A number or string, per bar or per record. */
  sealed interface Operand extends Value {
    ValueType getType();

    SplitBasis basis();

    Operand withBasis(SplitBasis newBasis);
  }

  /**
   * A value per key and bar.
   *
   * @param constant the folded literal, if the expression is constant. The term is not folded,
   *     because {@code 1 / 0} and the literal {@code null} have different typings
   * @param isUnboundByLogic whether only an {@code and} or {@code or} keeps it from being key-bound
   */
  record Bars(
      Term term,
      @Nullable RecordExpression constant,
      SplitBasis basis,
      boolean isUnboundByLogic,
      LagDependence lags)
      implements Operand {
    Bars(Term term, @Nullable RecordExpression constant) {
      this(term, constant, SplitBasis.UNITLESS, false, LagDependence.NONE);
    }

    Bars(Term term) {
      this(term, null);
    }

    Bars withLags(LagDependence newLags) {
      return new Bars(term, constant, basis, isUnboundByLogic, newLags);
    }

    @Override
    public ValueType getType() {
      return term.getTyping().type();
    }

    @Override
    public Bars withBasis(SplitBasis newBasis) {
      return new Bars(term, constant, newBasis, isUnboundByLogic, lags);
    }
  }

  /**
   * A value per record.
   *
   * @param input the input whose columns it reads outside {@code asof}, if any
   * @param size the number of nodes in the expression's tree
   */
  record Records(
      RecordExpression expression, @Nullable Input input, int size, int depth, SplitBasis basis)
      implements Operand {
    Records(RecordExpression expression, @Nullable Input input, int size, int depth) {
      this(expression, input, size, depth, SplitBasis.UNITLESS);
    }

    @Override
    public ValueType getType() {
      return expression.type();
    }

    @Override
    public Records withBasis(SplitBasis newBasis) {
      return new Records(expression, input, size, depth, newBasis);
    }
  }

  /** A duration. */
  record TimeSpan(long nanos) implements Value {}

  /** A bracketed list. */
  record Elements(List<Argument> elements) implements Value {}

  /** The name of an input. */
  record Dataset(Input input, Schema schema) implements Value {}
}
