package io.fenceline.flow.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses the statements of one file. Keywords are reserved only at the start of a statement. */
public final class Parser {
  private static final List<String> KEYWORDS =
      List.of(
          "flow",
          "include",
          "plugin",
          "input",
          "adjust",
          "calendar",
          "bar",
          "window",
          "delay",
          "param",
          "let",
          "output",
          "start",
          "state",
          "for",
          "filter",
          "key");

  private static final int MAX_LOOP_DEPTH = 8;

  private final TokenCursor tokens;
  private final ExpressionParser expressions;
  private int loopDepth;

  private Parser(TokenCursor tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens);
  }

  public static List<Statement> parseFile(String fileName, String text) {
    return new Parser(new TokenCursor(new Lexer(fileName, text).readTokens())).parseStatements();
  }

  private List<Statement> parseStatements() {
    List<Statement> statements = new ArrayList<>();
    while (tokens.hasNext() && !(loopDepth > 0 && tokens.peek().text().equals("end"))) {
      if (tokens.peek().kind() != Token.Kind.END_OF_STATEMENT) {
        statements.add(parseStatement());
      }
      tokens.requireKind(
          Token.Kind.END_OF_STATEMENT,
          switch (tokens.peek().text()) {
            case "=" -> "To compare two values, write '=='.";
            case "-", "." -> "Put a name that contains punctuation in double quotes.";
            default -> "Add the missing operator, or write each statement on its own line.";
          });
    }
    return statements;
  }

  private Statement parseStatement() {
    Token keyword =
        tokens.requireKind(
            Token.Kind.NAME,
            "A statement continues on the next line only while a bracket is open.");
    if (loopDepth > 0 && !Set.of("let", "state", "output", "for").contains(keyword.text())) {
      throw keyword
          .position()
          .createError(
              "'%s' cannot stand in a loop".formatted(keyword.text()),
              "A loop holds let, state, output and for statements. Close it with 'end'.");
    }
    return switch (keyword.text()) {
      case "flow", "calendar", "plugin" ->
          new Statement.Directive(
              keyword, tokens.requireQuotableName("Write '%s NAME'.".formatted(keyword.text())));
      case "include" -> parseInclude();
      case "for" -> parseLoop(keyword);
      case "bar", "window", "delay" -> parseTiming(keyword);
      case "input" -> parseInput();
      case "adjust" -> parseAdjustment();
      case "start" ->
          new Statement.Directive(
              keyword,
              tokens.requireKind(
                  Token.Kind.STRING, "Write a date or a time, as in 'start 2020-01-02'."));
      case "param", "let", "state", "output" -> parseAssignment(keyword);
      case "filter" -> new Statement.Filter(keyword, expressions.parseExpression());
      case "key" -> parseRowKey(keyword);
      default ->
          throw keyword
              .position()
              .createError(
                  "Unknown statement '%s'".formatted(keyword.text()),
                  tokens.peek().isSymbol("=")
                      ? "Write 'let' or 'output' before the name."
                      : Suggestions.suggestOneOf(keyword.text(), KEYWORDS, "statements"));
    };
  }

  private Statement parseTiming(Token keyword) {
    if (keyword.text().equals("window") && Set.of("week", "month").contains(tokens.peek().text())) {
      return new Statement.Directive(keyword, tokens.next());
    }
    return new Statement.Timing(
        keyword,
        ExpressionParser.parseDuration(
            tokens.requireKind(
                Token.Kind.DURATION,
                "Write an integer and one of the units ms, s, m, h and d, such as 5m.")));
  }

  private Statement parseRowKey(Token keyword) {
    if (tokens.peek().isSymbol("=")) {
      throw tokens
          .peek()
          .position()
          .createError("The statement 'key' takes no '='", "Write 'key EXPRESSION'.");
    }
    return new Statement.RowKey(keyword, expressions.parseExpression());
  }

  private Statement parseInclude() {
    String usage = "Write include \"FILE\", optionally followed by 'as NAME'.";
    Token path = tokens.requireKind(Token.Kind.STRING, usage);
    return new Statement.Include(
        path, tokens.skipIf("as") ? tokens.requireKind(Token.Kind.NAME, usage) : null);
  }

  private Statement parseLoop(Token keyword) {
    String usage = "Write 'for NAME in [5, 10]', then each statement on its own line, then 'end'.";
    if (++loopDepth > MAX_LOOP_DEPTH) {
      throw keyword
          .position()
          .createError(
              "Loops are nested more than %s levels deep".formatted(MAX_LOOP_DEPTH),
              "Close the outer loops with 'end'.");
    }
    Token variable = tokens.requireKind(Token.Kind.NAME, usage);
    tokens.requireSymbol("in", usage);
    Expression elements = expressions.parseExpression();
    tokens.requireKind(Token.Kind.END_OF_STATEMENT, usage);
    List<Statement> body = parseStatements();
    if (!tokens.skipIf("end")) {
      throw keyword.position().createError("The loop is never closed", "Add a line with 'end'.");
    }
    loopDepth--;
    return new Statement.Loop(variable, elements, body);
  }

  private Statement parseInput() {
    String usage =
        "Write 'input DATASET', optionally followed by 'as NAME', 'as stated' and 'keys [\"A\", \"B\"]'.";
    Token dataset = tokens.requireQuotableName(usage);
    Token alias = tokens.skipIf("as") ? tokens.requireKind(Token.Kind.NAME, usage) : dataset;
    boolean isAsStated = tokens.skipIf("as");
    if (isAsStated && alias.text().equals(Statement.InputDeclaration.STATED)) {
      alias = tokens.requireKind(Token.Kind.NAME, usage);
    } else if (isAsStated) {
      tokens.requireSymbol(Statement.InputDeclaration.STATED, usage);
    }
    if (!tokens.skipIf("keys")) {
      return new Statement.InputDeclaration(dataset, alias, null, isAsStated);
    }
    tokens.requireSymbol("[", usage);
    return new Statement.InputDeclaration(
        dataset,
        alias,
        tokens.readElements("]", () -> tokens.requireKind(Token.Kind.STRING, usage).text()),
        isAsStated);
  }

  private Statement parseAdjustment() {
    String usage =
        "Write 'adjust price [p.open, p.close] by splits.ratio', or the same with 'quantity'.";
    boolean isQuantity = tokens.skipIf("quantity");
    if (!isQuantity) {
      tokens.requireSymbol("price", usage);
    }
    tokens.requireSymbol("[", usage);
    List<Expression> columns = tokens.readElements("]", expressions::parseExpression);
    tokens.requireSymbol("by", usage);
    Expression ratio = expressions.parseExpression();
    return new Statement.Adjustment(
        columns,
        new Expression.Call(
            ratio.position(), "adjustment_factor", List.of(new Expression.Argument(null, ratio))),
        isQuantity ? 1 : -1);
  }

  private Statement parseAssignment(Token keyword) {
    String usage = "Write '%s NAME = EXPRESSION'.".formatted(keyword.text());
    Token name = tokens.requireKind(Token.Kind.NAME, usage);
    if (keyword.text().equals("let") && tokens.skipIf("(")) {
      return parseFunction(name);
    }
    tokens.requireSymbol("=", usage);
    Expression value = expressions.parseExpression();
    return keyword.text().equals("state")
        ? new Statement.StateDeclaration(
            name, value, tokens.skipIf("while") ? expressions.parseExpression() : null)
        : new Statement.Assignment(keyword, name, value);
  }

  private Statement parseFunction(Token name) {
    String usage = "Write 'let NAME(PARAMETER, ...) = EXPRESSION'.";
    List<Token> parameters =
        tokens.readElements(")", () -> tokens.requireKind(Token.Kind.NAME, usage));
    tokens.requireSymbol("=", usage);
    return new Statement.FunctionDeclaration(name, parameters, expressions.parseExpression());
  }
}
