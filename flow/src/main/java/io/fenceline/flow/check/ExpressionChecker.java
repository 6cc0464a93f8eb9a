package io.fenceline.flow.check;

import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Expression;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Statement;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Resolves the names in expressions and checks them. A function is expanded at each call and sees
 * only the definitions before its own, so it cannot recurse. Not thread-safe.
 */
final class ExpressionChecker {
  private static final int MAX_DEPTH = 250;
  private static final int MAX_EXPRESSION_COUNT = 100_000;

  /** {@code ordinal} is the number of earlier definitions, and {@code scope} is where it stands. */
  private record Definition<T>(int ordinal, NameScope scope, T content) {}

  /** What an expression can see: the first {@code visibleCount} definitions, and the arguments. */
  private record Frame(int visibleCount, NameScope scope, Map<String, Argument> arguments) {}

  private final Declarations declarations;
  private final CallLowering lowering;
  private final States states;
  private final LagAnalysis lagAnalysis;
  private final Map<String, Definition<Value>> values = new HashMap<>();
  private final Map<String, Definition<Statement.FunctionDeclaration>> functions = new HashMap<>();
  private final Map<String, String> expressionNames = new HashMap<>();
  private final Set<String> namespaces = new HashSet<>();
  private NameScope scope = NameScope.FLOW;
  private long expressionCount;
  private int depth;

  ExpressionChecker(Declarations declarations, CallLowering lowering, States states) {
    this.states = states;
    this.declarations = declarations;
    this.lowering = lowering;
    lagAnalysis = new LagAnalysis(lowering.getDelay());
  }

  NameScope getScope() {
    return scope;
  }

  /** Runs {@code action}, whose definitions and expressions stand in {@code innerScope}. */
  void runInScope(NameScope innerScope, Position position, Runnable action) {
    countExpressions(1, position);
    NameScope outerScope = scope;
    scope = innerScope;
    action.run();
    scope = outerScope;
  }

  void defineValue(Token name, Value value) {
    addDefinition(values, name, value);
  }

  /** A {@code let} such as {@code _e4}, which a program generates, keeps its expression's name. */
  void defineLet(Token name, Argument argument) {
    defineValue(name, argument.value());
    if (name.text().startsWith("_")) {
      expressionNames.put(scope.qualifyName(name).text(), argument.name());
    }
  }

  void defineNamespace(Token name) {
    if (declarations.getDatasets().containsKey(name.text())
        || !namespaces.add(scope.qualifyName(name).text())) {
      throw Declarations.createDuplicateError(name);
    }
  }

  void defineFunction(Statement.FunctionDeclaration function) {
    Token name = function.name();
    if (declarations.isReservedName(name.text())) {
      throw Declarations.createDuplicateError(name);
    }
    Set<String> parameterNames = new HashSet<>();
    for (Token parameter : function.parameters()) {
      if (!parameterNames.add(parameter.text())) {
        throw Declarations.createDuplicateError(parameter);
      }
    }
    addDefinition(functions, name, function);
  }

  private <T> void addDefinition(Map<String, Definition<T>> definitions, Token name, T content) {
    Token qualified = scope.qualifyName(name);
    if (definitions.put(qualified.text(), new Definition<>(getDefinitionCount(), scope, content))
        != null) {
      throw Declarations.createDuplicateError(qualified);
    }
  }

  private int getDefinitionCount() {
    return values.size() + functions.size();
  }

  Argument checkExpression(Expression expression) {
    return checkExpression(
        expression, new Frame(getDefinitionCount(), scope, scope.loopVariables()));
  }

  private Argument checkExpression(Expression expression, Frame frame) {
    Position position = expression.position();
    if (++depth > MAX_DEPTH) {
      throw position.createError(
          "The expression is nested more than %s levels deep".formatted(MAX_DEPTH),
          "Split it with 'let'.");
    }
    countExpressions(1, position);
    Value value =
        switch (expression) {
          case Expression.NumberLiteral number -> lowering.lowerNumber(number.value());
          case Expression.StringLiteral string -> lowering.lowerText(string.value());
          case Expression.DurationLiteral duration -> new Value.TimeSpan(duration.nanos());
          case Expression.ListLiteral list ->
              new Value.Elements(checkExpressions(list.elements(), frame));
          case Expression.Name name -> resolveName(name, frame);
          case Expression.ColumnReference reference -> resolveMember(reference, frame);
          case Expression.Call call -> checkCall(call, frame);
        };

    if (expression instanceof Expression.Name) {
      countExpressions(getExpandedSize(value), position);
    }
    depth--;
    return new Argument(checkLookback(value, position), position, findName(expression, frame));
  }

  private Value checkLookback(Value value, Position position) {
    if (value instanceof Value.Bars bars
        && !declarations.getEnvironment().isStored()
        && bars.term().getLookbackBars() > Parameter.MAX_BAR_COUNT) {
      throw position.createError(
          "The lookback is %s bars, and the limit is %s"
              .formatted(bars.term().getLookbackBars(), Parameter.MAX_BAR_COUNT),
          "Use longer bars or smaller bar counts.");
    }
    return value;
  }

  private String findName(Expression expression, Frame frame) {
    return switch (expression) {
      case Expression.Name reference ->
          Optional.ofNullable(frame.arguments().get(reference.name()))
              .map(Argument::name)
              .orElseGet(() -> {
                String name = frame.scope().qualifyName(reference.name(), reference.position());
                return expressionNames.getOrDefault(
                    name, name.substring(frame.scope().prefix().length()));
              });
      case Expression.ColumnReference reference -> reference.column().text();
      case Expression.Call call
          when Character.isJavaIdentifierStart(call.name().charAt(0))
              && !call.arguments().isEmpty() ->
          findName(call.arguments().getFirst().value(), frame);
      default -> "";
    };
  }

  private void countExpressions(long count, Position position) {
    expressionCount += count;
    if (expressionCount > MAX_EXPRESSION_COUNT) {
      throw position.createError(
          "The flow expands to more than %s expressions".formatted(MAX_EXPRESSION_COUNT),
          "Keep the result of a repeated call in a 'let', or split the flow.");
    }
  }

  /** Returns the work that one use of a name causes, in expressions. */
  private static long getExpandedSize(Value value) {
    return switch (value) {
      case Value.Elements list -> list.elements().size();
      case Value.Records records -> records.size();
      default -> 0;
    };
  }

  // A loop needs fewer stack frames for each level of nesting than a stream.
  private List<Argument> checkExpressions(List<Expression> expressions, Frame frame) {
    List<Argument> arguments = new ArrayList<>();
    for (Expression expression : expressions) {
      arguments.add(checkExpression(expression, frame));
    }
    return arguments;
  }

  private Value resolveName(Expression.Name reference, Frame frame) {
    String name = reference.name();
    return Optional.ofNullable(frame.arguments().get(name))
        .map(Argument::value)
        .or(() -> findVisible(values, frame.scope().qualifyName(name, reference.position()), frame))
        .or(() -> Optional.ofNullable(declarations.getDatasets().get(name)))
        .orElseThrow(() ->
            reference
                .position()
                .createError("Unknown name '%s'".formatted(name), suggestValue(name, frame)));
  }

  private String suggestValue(String name, Frame frame) {
    if (name.equalsIgnoreCase("true") || name.equalsIgnoreCase("false")) {
      return "Booleans are written 1 and 0.";
    }
    for (var input : declarations.getDatasets().entrySet()) {
      if (input.getValue().schema().indexOf(name) >= 0) {
        return "Did you mean '%s.%s'?".formatted(input.getKey(), name);
      }
    }
    return Suggestions.suggestName(
        name,
        listVisible(values, frame, frame.arguments().keySet()),
        "Define it on an earlier line with 'let' or 'param'.");
  }

  /** Resolves a definition of a namespace, or a column. */
  private Value resolveMember(Expression.ColumnReference reference, Frame frame) {
    String namespace = frame.scope().prefix() + reference.input();
    if (!namespaces.contains(namespace) || frame.arguments().containsKey(reference.input())) {
      return lowering.lowerColumn(resolveInput(reference, frame), reference.column());
    }
    String name = reference.input() + "." + reference.column().text();
    return resolveName(new Expression.Name(reference.position(), name), frame);
  }

  private Value.Dataset resolveInput(Expression.ColumnReference reference, Frame frame) {
    if (frame.arguments().get(reference.input()) instanceof Argument(Value.Dataset passed, _, _)) {
      return passed;
    }
    Value.Dataset dataset = declarations.getDatasets().get(reference.input());
    if (dataset == null) {
      throw reference
          .position()
          .createError(
              "Unknown input '%s'".formatted(reference.input()),
              Suggestions.suggestName(
                  reference.input(),
                  declarations.getDatasets().keySet(),
                  "Add the statement 'input %s'.".formatted(reference.input())));
    }
    return dataset;
  }

  /** The argument of {@code prior} is not evaluated, because its state can be declared later. */
  private String resolveStateName(Expression.Call call, Frame frame) {
    Expression argument = call.arguments().size() == 1 ? call.arguments().getFirst().value() : call;
    String name =
        switch (argument) {
          case Expression.Name reference -> reference.name();
          case Expression.ColumnReference member -> member.input() + "." + member.column().text();
          default ->
              throw call.position()
                  .createError(
                      "'prior' takes the name of one state",
                      "Write prior(NAME), or read an earlier bar of an expression with lag(...).");
        };
    Argument passed = frame.arguments().get(name);
    return passed == null
        ? frame.scope().qualifyName(name, argument.position())
        : states
            .findName(passed.value())
            .orElseThrow(() ->
                argument
                    .position()
                    .createError(
                        "'%s' is not a state".formatted(name),
                        "Pass a state that is already declared, or its prior value."));
  }

  private Value checkCall(Expression.Call call, Frame frame) {
    OperatorDefinition operator = declarations.getOperators().get(call.name());
    List<Expression> arguments = call.arguments().stream().map(Expression.Argument::value).toList();
    Definition<Statement.FunctionDeclaration> function =
        functions.get(frame.scope().qualifyName(call.name(), call.position()));
    if (function == null || function.ordinal() >= frame.visibleCount()) {
      if (OperatorCatalog.getDefinition("prior").equals(operator)) {
        return states.lowerPrior(resolveStateName(call, frame), call.position());
      }
      if (operator != null) {
        return lowerCall(new BoundCall(operator, call, checkExpressions(arguments, frame)));
      }
      throw call.position()
          .createError(
              "Unknown operator '%s'".formatted(call.name()),
              Suggestions.suggestName(
                  call.name(),
                  listVisible(functions, frame, declarations.getOperators().keySet()),
                  "Define it on an earlier line, or name its jar in a 'plugin' statement."));
    }
    List<Parameter> parameters =
        function.content().parameters().stream()
            .map(name -> Parameter.of(name.text(), Parameter.Kind.ANY_VALUE))
            .toList();
    Map<String, Argument> bodyArguments = new HashMap<>(function.scope().loopVariables());
    bodyArguments.putAll(
        ArgumentMatcher.matchArguments(parameters, call, checkExpressions(arguments, frame)));
    var bodyFrame = new Frame(function.ordinal(), function.scope(), bodyArguments);
    try {
      return checkExpression(function.content().body(), bodyFrame).value();
    } catch (CompileException e) {
      boolean isOutermostCall = frame.visibleCount() == getDefinitionCount();
      throw isOutermostCall
          ? call.position()
              .createError("Error in the function '%s'".formatted(call.name()), e.getMessage())
          : e;
    }
  }

  private Value lowerCall(BoundCall call) {
    Optional<List<BoundCall>> elements = ListCalls.expandCall(call, lowering);
    if (elements.isPresent()) {
      elements
          .get()
          .forEach(element -> countExpressions(element.getOperands().size(), call.getPosition()));
      return new Value.Elements(
          elements.get().stream()
              .map(element ->
                  new Argument(
                      checkLookback(lowerCall(element), call.getPosition()),
                      call.getPosition(),
                      ""))
              .toList());
    }
    Value value = lowering.lowerCall(call);
    return value instanceof Value.Bars bars
        ? bars.withLags(lagAnalysis.deriveFromCall(call, bars.term()))
        : value;
  }

  private static <T> Optional<T> findVisible(
      Map<String, Definition<T>> definitions, String name, Frame frame) {
    return Optional.ofNullable(definitions.get(name))
        .filter(definition -> definition.ordinal() < frame.visibleCount())
        .map(Definition::content);
  }

  private static <T> List<String> listVisible(
      Map<String, Definition<T>> definitions, Frame frame, Set<String> otherNames) {
    return Stream.concat(
            otherNames.stream(),
            definitions.keySet().stream()
                .filter(name ->
                    name.startsWith(frame.scope().prefix())
                        && findVisible(definitions, name, frame).isPresent())
                .map(name -> name.substring(frame.scope().prefix().length())))
        .toList();
  }
}
