package io.fenceline.flow.syntax;

/** A lexical token. The text of a string is its value, without quotes or escapes. */
public record Token(Kind kind, String text, Position position) {
  /** The lexical class of a token. */
  public enum Kind {
    NAME,
    NUMBER,
    DURATION,
    STRING,
    /** Punctuation, an operator or a reserved word. */
    SYMBOL,
    END_OF_STATEMENT
  }

  boolean isSymbol(String symbol) {
    return kind == Kind.SYMBOL && text.equals(symbol);
  }

  String formatForError() {
    return kind == Kind.END_OF_STATEMENT ? "the end of the line" : "'" + text + "'";
  }
}
