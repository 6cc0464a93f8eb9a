package io.fenceline.flow.check;

import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Position;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checked value and where it was written. Each conversion refuses a value of another kind.
 *
 * @param name the definition or column that the expression is, or that a call has as its first
 *     argument; otherwise empty
 */
record Argument(Value value, Position position, String name) {
  boolean isUnboundByLogic() {
    return value instanceof Value.Bars bars && bars.isUnboundByLogic();
  }

  Value.Operand requireOperand() {
    return switch (value) {
      case Value.Operand operand -> operand;
      case Value.TimeSpan _ ->
          throw position.createError(
              "Expected a number, but found a duration",
              "Lookbacks count bars: write a number without a unit.");
      case Value.Elements _ ->
          throw position.createError(
              "Expected a number, but found a list", "Remove the square brackets.");
      case Value.Dataset _ ->
          throw position.createError(
              "Expected a number, but found an input",
              "Name one of its columns, as in ticks.price.");
    };
  }

  Argument requireNumber() {
    if (requireOperand().getType() != ValueType.NUMBER) {
      throw position.createError(
          "Expected a number, but found a string",
          "Strings can be used in ==, !=, is_null, first, last, count, latest, latest_age, at_key, concat, parse_time and by. Compare it, as in sector == \"tech\".");
    }
    return this;
  }

  Argument requireString() {
    if (requireOperand().getType() != ValueType.STRING) {
      throw position.createError(
          "Expected a string, but found a number",
          "Write a literal in double quotes, or import the column with --type COLUMN=string.");
    }
    return this;
  }

  Term requireTerm() {
    if (requireOperand() instanceof Value.Bars bars) {
      return bars.term();
    }
    throw position.createError(
        "Expected a value per bar, but found a value per record",
        "Wrap it in an aggregate, such as last(...) or sum(...).");
  }

  Term requireKeyBoundTerm(String description) {
    Term term = requireTerm();
    if (!term.getTyping().keyBound()) {
      throw createKeyBindingError(position, description + " must be key-bound", List.of(this));
    }
    return term;
  }

  /** A string that derives from the key can group keys too, although it is not key-bound. */
  Term requireGroupTerm(String description) {
    Typing typing = requireTerm().getTyping();
    return typing.type() == ValueType.STRING && !typing.global()
        ? requireTerm()
        : requireKeyBoundTerm(description);
  }

  static CompileException createKeyBindingError(
      Position position, String problem, Collection<Argument> arguments) {
    return position.createError(
        problem + ": null for a key that has no records",
        arguments.stream().anyMatch(Argument::isUnboundByLogic)
            ? "'and' and 'or' are key-bound only if both arguments are. With a key-bound a, write if(a, b, 0) for 'a and b', and if(a, 1, b) for 'a or b'."
            : "Restrict it to the keys that have a value, as in if(close == close, x, null), where close is an aggregate.");
  }

  Value.Records requireRecords() {
    if (requireOperand() instanceof Value.Records records) {
      return records;
    }
    RecordExpression constant = findConstant();
    if (constant == null) {
      throw position.createError(
          "A value per bar cannot be used inside an aggregate",
          "Combine it with the aggregate's result, or read other records with asof(...) or previous(...).");
    }
    return new Value.Records(constant, null, 1, 1);
  }

  @Nullable RecordExpression findConstant() {
    return requireOperand() instanceof Value.Bars bars ? bars.constant() : null;
  }

  double requireConstant(String name) {
    if (findConstant() instanceof RecordExpression.Constant(double number)
        && !Double.isNaN(number)) {
      return number;
    }
    throw position.createError(
        "%s must be a constant number".formatted(name),
        "Write a number, a param, or arithmetic on those whose result is not null.");
  }

  String requireText(String name) {
    if (findConstant() instanceof RecordExpression.Text(String text)) {
      return text;
    }
    throw position.createError(
        "%s must be a string literal".formatted(name), "Write it in double quotes.");
  }

  /** Returns the value as {@code kind}, for which {@code example} is valid source text. */
  <V extends Value> V requireKind(Class<V> kind, String description, String example) {
    if (kind.isInstance(value)) {
      return kind.cast(value);
    }
    throw position.createError("Expected " + description, "For example: " + example);
  }
}
