package io.fenceline.flow.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. Operators such as {@code +} are calls. */
public sealed interface Expression {
  Position position();

  /** A number; NaN is the literal {@code null}. */
  record NumberLiteral(Position position, double value) implements Expression {}

  /** A duration such as {@code 5m}. */
  record DurationLiteral(Position position, long nanos) implements Expression {}

  /** A quoted string. */
  record StringLiteral(Position position, String value) implements Expression {}

  /** A bracketed list. */
  record ListLiteral(Position position, List<Expression> elements) implements Expression {}

  /** A reference to a definition, a function's parameter or an input. */
  record Name(Position position, String name) implements Expression {}

  /** {@code input.column}, or a definition of a namespace. */
  record ColumnReference(Position position, String input, Token column) implements Expression {}

  /** A call of an operator or of a function that the flow defines. */
  record Call(Position position, String name, List<Argument> arguments) implements Expression {}

  /** An argument of a call; {@code name} is null if it is positional. */
  record Argument(@Nullable Token name, Expression value) {}
}
