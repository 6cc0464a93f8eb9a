package io.fenceline.flow.syntax;

import io.fenceline.core.Times;
import java.math.BigInteger;
import java.util.Arrays;

/** Parses expressions by precedence climbing, with bounded recursion. Not thread-safe. */
final class ExpressionParser {
  private static final int MAX_NESTING_DEPTH = 100;
  private static final long MAX_DURATION_DAYS = 36_600;
  private static final int NOT_PRECEDENCE = 3;
  private static final int COMPARISON_PRECEDENCE = 4;
  private static final int NEGATION_PRECEDENCE = 7;

  private final TokenCursor tokens;
  private int depth;

  ExpressionParser(TokenCursor tokens) {
    this.tokens = tokens;
  }

  Expression parseExpression() {
    return parseOperators(1);
  }

  /** Returns the precedence of a binary operator, or 0 for any other token. */
  private static int getPrecedence(Token token) {
    return switch (token.kind() == Token.Kind.SYMBOL ? token.text() : "") {
      case "or" -> 1;
      case "and" -> 2;
      case "<", "<=", ">", ">=", "==", "!=" -> COMPARISON_PRECEDENCE;
      case "+", "-" -> 5;
      case "*", "/" -> 6;
      default -> 0;
    };
  }

  private Expression parseOperators(int minimumPrecedence) {
    if (++depth > MAX_NESTING_DEPTH) {
      throw tokens
          .peek()
          .position()
          .createError(
              "The expression is nested more than %s levels deep".formatted(MAX_NESTING_DEPTH),
              "Split it with 'let'.");
    }
    Expression left = parsePrefix(minimumPrecedence);
    while (getPrecedence(tokens.peek()) >= minimumPrecedence) {
      Token operator = tokens.next();
      int precedence = getPrecedence(operator);
      left = createCall(operator.position(), operator.text(), left, parseOperators(precedence + 1));
      if (precedence == COMPARISON_PRECEDENCE && getPrecedence(tokens.peek()) == precedence) {
        throw tokens
            .peek()
            .position()
            .createError("Comparisons cannot be chained", "Write a < b and b < c.");
      }
    }
    depth--;
    return left;
  }

  private Expression parsePrefix(int minimumPrecedence) {
    Position position = tokens.peek().position();
    if (minimumPrecedence <= NOT_PRECEDENCE && tokens.skipIf("not")) {
      return createCall(position, "not", parseOperators(NOT_PRECEDENCE));
    }
    if (tokens.skipIf("-")) {
      Expression operand = parseOperators(NEGATION_PRECEDENCE);
      return operand instanceof Expression.NumberLiteral number
          ? new Expression.NumberLiteral(position, 0.0 - number.value())
          : createCall(position, "negate", operand);
    }
    return switch (tokens.peek().kind()) {
      case NUMBER -> parseNumber(tokens.next());
      case DURATION -> parseDuration(tokens.next());
      case STRING -> new Expression.StringLiteral(position, tokens.next().text());
      case NAME -> parseReference(tokens.next());
      case SYMBOL, END_OF_STATEMENT -> parseSymbol(position);
    };
  }

  private Expression parseSymbol(Position position) {
    if (tokens.skipIf("null")) {
      return new Expression.NumberLiteral(position, Double.NaN);
    }
    if (tokens.skipIf("[")) {
      return new Expression.ListLiteral(position, tokens.readElements("]", this::parseExpression));
    }
    if (tokens.skipIf("(")) {
      Expression inner = parseExpression();
      tokens.requireSymbol(")", "Close the parenthesis, or add the missing operator.");
      return inner;
    }
    throw tokens.createMismatch(
        "an expression",
        switch (tokens.peek().text()) {
          case "" -> "A statement continues on the next line only while a bracket is open.";
          case "not" -> "Put the 'not' expression in parentheses.";
          case "*" -> "For a power, write pow(x, y).";
          default -> "Write a number, a name, a call or an expression in parentheses.";
        });
  }

  private Expression parseReference(Token name) {
    if (tokens.skipIf("(")) {
      return new Expression.Call(
          name.position(), name.text(), tokens.readElements(")", this::parseArgument));
    }
    if (tokens.skipIf(".")) {
      Token member =
          tokens.requireQuotableName("Write a column as ticks.price or ticks.\"Trade Price\".");
      return tokens.peek().isSymbol("(")
          ? parseReference(
              new Token(Token.Kind.NAME, name.text() + "." + member.text(), name.position()))
          : new Expression.ColumnReference(name.position(), name.text(), member);
    }
    return new Expression.Name(name.position(), name.text());
  }

  private Expression.Argument parseArgument() {
    Token name = null;
    if (tokens.peek().kind() == Token.Kind.NAME && tokens.peek(1).isSymbol("=")) {
      name = tokens.next();
      tokens.next();
    }
    Expression value = parseExpression();
    if (tokens.peek().isSymbol("=")) {
      throw tokens.createMismatch("',' or ')'", "To compare two values, write '=='.");
    }
    return new Expression.Argument(name, value);
  }

  private static Expression parseNumber(Token token) {
    double value = Double.parseDouble(token.text());
    if (Double.isInfinite(value)) {
      throw token
          .position()
          .createError(
              "The number %s is too large".formatted(token.text()), "Numbers are float64.");
    }
    return new Expression.NumberLiteral(token.position(), value);
  }

  static Expression.DurationLiteral parseDuration(Token token) {
    String digits = token.text().replaceAll("\\D", "");
    long unit =
        switch (token.text().substring(digits.length())) {
          case "ms" -> Times.MILLISECOND;
          case "s" -> Times.SECOND;
          case "m" -> Times.MINUTE;
          case "h" -> Times.HOUR;
          default -> Times.DAY;
        };
    if (new BigInteger(digits).compareTo(BigInteger.valueOf(MAX_DURATION_DAYS * Times.DAY / unit))
        > 0) {
      throw token
          .position()
          .createError(
              "The duration %s is too long".formatted(token.text()),
              "The limit is %sd.".formatted(MAX_DURATION_DAYS));
    }
    return new Expression.DurationLiteral(token.position(), Long.parseLong(digits) * unit);
  }

  private static Expression createCall(Position position, String name, Expression... operands) {
    return new Expression.Call(
        position,
        name,
        Arrays.stream(operands).map(operand -> new Expression.Argument(null, operand)).toList());
  }
}
