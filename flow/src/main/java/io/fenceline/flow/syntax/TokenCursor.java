package io.fenceline.flow.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** A position in a token list that ends with the end of a statement. Not thread-safe. */
final class TokenCursor {
  private final List<Token> tokens;
  private int index;

  TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean hasNext() {
    return index < tokens.size();
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  Token next() {
    Token token = peek();
    index++;
    return token;
  }

  /** Consumes the next token if it is the symbol or word {@code text}. */
  boolean skipIf(String text) {
    boolean found = peek().kind() != Token.Kind.STRING && peek().text().equals(text);
    if (found) {
      index++;
    }
    return found;
  }

  void requireSymbol(String symbol, String suggestion) {
    if (!skipIf(symbol)) {
      throw createMismatch("'" + symbol + "'", suggestion);
    }
  }

  Token requireKind(Token.Kind kind, String suggestion) {
    if (peek().kind() != kind) {
      throw createMismatch(
          kind == Token.Kind.END_OF_STATEMENT
              ? "the end of the line"
              : "a " + kind.name().toLowerCase(Locale.ROOT),
          suggestion);
    }
    return next();
  }

  /** Consumes a name, which may be quoted because a catalog or a file defines it. */
  Token requireQuotableName(String suggestion) {
    return peek().kind() == Token.Kind.STRING ? next() : requireKind(Token.Kind.NAME, suggestion);
  }

  /** Reads comma-separated elements, and the closing bracket. A trailing comma is allowed. */
  <T> List<T> readElements(String closingBracket, Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    while (!skipIf(closingBracket)) {
      elements.add(elementReader.get());
      if (!peek().isSymbol(closingBracket) && !skipIf(",")) {
        throw createMismatch(
            "',' or '" + closingBracket + "'", "Separate the elements with commas.");
      }
    }
    return elements;
  }

  CompileException createMismatch(String expected, String suggestion) {
    return peek()
        .position()
        .createError(
            "Expected %s, but found %s".formatted(expected, peek().formatForError()), suggestion);
  }
}
