package io.fenceline.flow.syntax;

/**
 * A location in a source file.
 *
 * @param text the text of the whole file
 * @param offset the index in {@code text}
 */
public record Position(String fileName, String text, int offset) {
  private static final int MAX_CONTEXT_LENGTH = 120;

  /** Returns the line number, from 1. */
  public int getLine() {
    return 1 + (int) text.chars().limit(offset).filter(character -> character == '\n').count();
  }

  /** Returns the column number, from 1. */
  public int getColumn() {
    return 1 + text.codePointCount(getLineStart(), offset);
  }

  /** Creates the error {@code problem} at this position. {@code suggestion} says how to fix it. */
  public CompileException createError(String problem, String suggestion) {
    return new CompileException(this, problem, suggestion);
  }

  private int getLineStart() {
    return text.lastIndexOf('\n', offset - 1) + 1;
  }

  /** Formats the source line, and below it a caret at the column. */
  String formatExcerpt() {
    int lineEnd = text.indexOf('\n', offset);
    int start = Math.max(getLineStart(), offset - MAX_CONTEXT_LENGTH);
    int end = Math.min(lineEnd < 0 ? text.length() : lineEnd, offset + MAX_CONTEXT_LENGTH);
    return "  "
        + text.substring(start, end).stripTrailing()
        + "\n  "
        + " ".repeat(text.codePointCount(start, offset))
        + "^";
  }
}
