package io.fenceline.flow.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits a file into tokens. A line break outside brackets ends a statement, and so does the end of
 * the file. Not thread-safe.
 */
final class Lexer {
  private static final int MAX_TOKEN_LENGTH = 256;
  private static final Set<String> RESERVED_WORDS = Set.of("and", "or", "not", "null");
  private static final Pattern IGNORED = Pattern.compile("[ \\t\\r\\f\\uFEFF]++|#[^\\n]*+");

  /** A name can contain loop variables in braces. */
  private static final Pattern NAME =
      Pattern.compile("[\\p{L}_][\\p{L}\\w]*+(?:\\{[\\p{L}\\w]++}[\\p{L}\\w]*+){0,8}+");

  private static final Pattern DURATION = Pattern.compile("\\d++(?:ms|[smhd])(?![\\w.])");
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?+(?![\\w.])");
  private static final Pattern TIME = Pattern.compile("\\d{4}-[\\w:.+-]++");
  private static final Pattern INVALID_NUMBER = Pattern.compile("\\d[\\w.]*+");
  private static final Pattern SYMBOL = Pattern.compile("[<>=!]=|[-+*/<>=,.()\\[\\]]");

  private final String fileName;
  private final String text;
  private final Matcher matcher;
  private final List<Token> tokens = new ArrayList<>();
  private final Deque<Token> openBrackets = new ArrayDeque<>();
  private int offset;

  Lexer(String fileName, String text) {
    this.fileName = fileName;
    this.text = text;
    this.matcher = IGNORED.matcher(text);
  }

  List<Token> readTokens() {
    while (offset < text.length()) {
      if (!skipMatch(IGNORED)) {
        readToken(new Position(fileName, text, offset));
      }
    }
    if (!openBrackets.isEmpty()) {
      Token bracket = openBrackets.pop();
      throw bracket
          .position()
          .createError(
              "'%s' is never closed".formatted(bracket.text()), "Add the closing bracket.");
    }
    addToken(Token.Kind.END_OF_STATEMENT, "", new Position(fileName, text, offset));
    return tokens;
  }

  private void readToken(Position position) {
    char character = text.charAt(offset);
    if (character == '\n') {
      offset++;
      if (openBrackets.isEmpty()) {
        addToken(Token.Kind.END_OF_STATEMENT, "", position);
      }
    } else if (character == '"') {
      addToken(Token.Kind.STRING, readString(position), position);
    } else if (skipMatch(NAME)) {
      String name = matcher.group();
      addToken(RESERVED_WORDS.contains(name) ? Token.Kind.SYMBOL : Token.Kind.NAME, name, position);
    } else if (!tokens.isEmpty() && isStartKeyword(tokens.size() - 1) && skipMatch(TIME)) {
      addToken(Token.Kind.STRING, matcher.group(), position);
    } else if (skipMatch(DURATION)) {
      addToken(Token.Kind.DURATION, matcher.group(), position);
    } else if (skipMatch(NUMBER)) {
      addToken(Token.Kind.NUMBER, matcher.group(), position);
    } else if (skipMatch(INVALID_NUMBER)) {
      throw position.createError(
          "Invalid number or duration",
          "A duration is an integer and one of the units ms, s, m, h and d, such as 90m.");
    } else if (skipMatch(SYMBOL)) {
      addToken(Token.Kind.SYMBOL, matcher.group(), position);
      trackBracket(tokens.getLast());
    } else {
      throw position.createError(
          "Unexpected character '%s'".formatted(Character.toString(text.codePointAt(offset))),
          suggestReplacement(character));
    }
  }

  private boolean isStartKeyword(int index) {
    return tokens.get(index).text().equals("start")
        && (index == 0 || tokens.get(index - 1).kind() == Token.Kind.END_OF_STATEMENT);
  }

  private boolean skipMatch(Pattern pattern) {
    boolean found = matcher.usePattern(pattern).region(offset, text.length()).lookingAt();
    if (found) {
      offset = matcher.end();
    }
    return found;
  }

  private void addToken(Token.Kind kind, String tokenText, Position position) {
    if (tokenText.length() > MAX_TOKEN_LENGTH) {
      throw position.createError(
          "A name or literal has %s characters".formatted(tokenText.length()),
          "The limit is %s.".formatted(MAX_TOKEN_LENGTH));
    }
    tokens.add(new Token(kind, tokenText, position));
  }

  private void trackBracket(Token token) {
    if (token.isSymbol("(") || token.isSymbol("[")) {
      openBrackets.push(token);
    } else if (token.isSymbol(")") || token.isSymbol("]")) {
      openBrackets.poll();
    }
  }

  private String readString(Position position) {
    StringBuilder value = new StringBuilder();
    offset++;
    while (offset < text.length() && text.charAt(offset) != '\n') {
      char character = text.charAt(offset++);
      if (character == '"') {
        return value.toString();
      }
      boolean escaped =
          character == '\\' && (text.startsWith("\"", offset) || text.startsWith("\\", offset));
      value.append(escaped ? text.charAt(offset++) : character);
    }
    throw position.createError(
        "The string is never closed", "Add the closing \" on the same line.");
  }

  private static String suggestReplacement(char character) {
    return switch (character) {
      case '&' -> "Write 'and'.";
      case '|' -> "Write 'or'.";
      case '!', '~' -> "Write 'not'.";
      case '^' -> "Write pow(x, y).";
      case '%' -> "Write x - y * floor(x / y) for a remainder.";
      case '?', ':' -> "Write if(c, a, b) for a conditional value.";
      case '\'', '`' -> "Strings and quoted names use double quotes.";
      case '{', '}' ->
          "Braces only insert a loop variable into a name, as in mean_{n}. Close a loop with 'end'.";
      case ';' -> "Write each statement on its own line.";
      default -> "Remove it. Comments start with #.";
    };
  }
}
