package io.fenceline.flow.syntax;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;

/** An error in a flow. The message holds the position, the source line and a suggestion. */
public final class CompileException extends FencelineException {
  private static final long serialVersionUID = 1;

  private final int line;
  private final int column;

  CompileException(Position position, String problem, String suggestion) {
    super(ErrorCode.COMPILE_ERROR, formatMessage(position, problem, suggestion));
    line = position.getLine();
    column = position.getColumn();
  }

  /** Control characters of the source become spaces, so that a terminal does not interpret them. */
  private static String formatMessage(Position position, String problem, String suggestion) {
    return "%s:%s:%s: %s\n%s\n%s"
        .formatted(
            position.fileName(),
            position.getLine(),
            position.getColumn(),
            problem,
            position.formatExcerpt(),
            suggestion)
        .replaceAll("[\\p{Cc}&&[^\\n]]", " ");
  }

  public int getLine() {
    return line;
  }

  public int getColumn() {
    return column;
  }
}
