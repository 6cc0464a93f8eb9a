package io.fenceline.flow.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement as written. */
public sealed interface Statement {
  /** Tells whether the statement applies to the whole flow, wherever it stands. */
  default boolean isDeclaration() {
    return this instanceof Directive
        || this instanceof Timing
        || this instanceof InputDeclaration
        || this instanceof Adjustment;
  }

  /**
   * {@code flow}, {@code calendar}, {@code plugin}, {@code start} or {@code window}, and the name,
   * time or period after it.
   */
  record Directive(Token keyword, Token name) implements Statement {}

  /** {@code bar}, {@code window} or {@code delay}, and the duration after it. */
  record Timing(Token keyword, Expression.DurationLiteral duration) implements Statement {}

  /** {@code input dataset as alias keys [...]}. The alias defaults to the dataset's name. */
  record InputDeclaration(
      Token dataset, Token alias, @Nullable List<String> keys, boolean isAsStated)
      implements Statement {
    static final String STATED = "stated";

    /** Applies language version 5, before which a lone {@code as stated} named the input. */
    public InputDeclaration resolveLoneStated() {
      return !isAsStated && !alias.equals(dataset) && alias.text().equals(STATED)
          ? new InputDeclaration(dataset, dataset, keys, true)
          : this;
    }
  }

  /**
   * {@code adjust price [columns] by ratio}, or the same with {@code quantity}.
   *
   * @param factorCall {@code adjustment_factor(ratio)}
   * @param exponent the power of that factor which adjusts the columns
   */
  record Adjustment(List<Expression> columns, Expression factorCall, int exponent)
      implements Statement {}

  /** {@code param}, {@code let} or {@code output}, with a name and a value. */
  record Assignment(Token keyword, Token name, Expression value) implements Statement {}

  /** {@code state name = value while condition}. */
  record StateDeclaration(Token name, Expression value, @Nullable Expression condition)
      implements Statement {}

  /** {@code let name(parameters) = body}. */
  record FunctionDeclaration(Token name, List<Token> parameters, Expression body)
      implements Statement {}

  /** {@code include path as namespace}. */
  record Include(Token path, @Nullable Token namespace) implements Statement {}

  /** The definitions of a file that is included as {@code name}. */
  record Namespace(Token name, List<Statement> definitions) implements Statement {}

  /** {@code for variable in elements}, and the statements before its {@code end}. */
  record Loop(Token variable, Expression elements, List<Statement> body) implements Statement {}

  /** {@code filter condition}. */
  record Filter(Token keyword, Expression condition) implements Statement {}

  /** {@code key groups}, where {@code groups} is an expression or a list of them. */
  record RowKey(Token keyword, Expression groups) implements Statement {}
}
