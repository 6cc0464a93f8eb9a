package io.fenceline.flow.check;

import io.fenceline.core.Times;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.plan.FailureChecks;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.Expression;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.SourceExpander;
import io.fenceline.flow.syntax.Statement;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the definitions of a flow in source order, and builds its plan. */
public final class FlowChecker {
  private static final int MAX_NODE_COUNT = 10_000;
  private static final int MAX_OUTPUT_COUNT = 1_000;
  private static final Set<String> RESERVED_COLUMNS = Set.of("window_end", "as_of", "key");

  private final Position flowStart;
  private final Map<String, Double> overrides;
  private final Declarations declarations;
  private final PlanBuilder builder;
  private final CallLowering lowering;
  private final States states;
  private final ExpressionChecker expressions;
  private final Map<String, Double> parameters = new LinkedHashMap<>();
  private final SequencedMap<String, Argument> outputs = new LinkedHashMap<>();
  private @Nullable Token filterKeyword;
  private @Nullable Token rowKeyKeyword;

  /** The filter's condition and the parts of the key. */
  private final List<Argument> rowSelectors = new ArrayList<>();

  private RestatedLags stateLags = RestatedLags.NONE;

  private FlowChecker(
      Position flowStart,
      Map<String, Double> overrides,
      Declarations declarations,
      States.Assumption assumption) {
    this.flowStart = flowStart;
    this.overrides = overrides;
    this.declarations = declarations;
    this.builder = new PlanBuilder(declarations.createSchedule(flowStart));
    this.lowering = new CallLowering(builder, declarations);
    this.states = new States(builder, lowering, assumption);
    this.expressions = new ExpressionChecker(declarations, lowering, states);
  }

  /** Compiles the source of {@code definition}, whose names {@code environment} resolves. */
  public static CompiledFlow checkFlow(FlowDefinition definition, FlowEnvironment environment) {
    FlowSource source = definition.source();
    Map<String, Double> overrides = definition.parameters();
    LanguageVersion version = LanguageVersion.of(definition.formatVersion());
    List<Statement> statements =
        SourceExpander.parseWithIncludes(
            source.fileName(),
            source.text(),
            path -> Optional.ofNullable(source.includes().get(path)));
    var flowStart = new Position(source.fileName(), source.text(), 0);
    var declarations = new Declarations(statements, environment, version);
    FlowChecker checker;
    var assumption = Optional.of(States.Assumption.INITIAL);
    do {
      checker = new FlowChecker(flowStart, overrides, declarations, assumption.orElseThrow());
      statements.forEach(checker::declareAdjustment);
      statements.forEach(checker::checkStatement);
      assumption = checker.states.findNextAssumption();
    } while (assumption.isPresent());
    checker.lowering.getFeatureOrders().checkPredictions(checker.outputs, environment);
    checker.checkOverrides();
    checker.checkRows();
    Plan plan = checker.buildPlan(definition);
    if (!environment.isStored()) {
      UpstreamDelays.findLateInput(plan).ifPresent(checker::refuseLateInput);
    }
    return new CompiledFlow(
        definition,
        FailureChecks.addChecks(plan, declarations::getSchema, version),
        checker.findRestatedLags(),
        SplitRules.listSplitDependent(checker.outputs));
  }

  private void refuseLateInput(Input input) {
    long delay = Objects.requireNonNull(input.upstream()).getSchedule().getDelay();
    throw declarations
        .getPosition(input)
        .createError(
            "A read of '%s' is always null, because its delay is longer than this flow's"
                .formatted(input.getLabel()),
            "Write 'delay %s', or read an earlier window with latest(...) or lag(restated(...), n)."
                .formatted(Times.formatDuration(delay, 0)));
  }

  private void declareAdjustment(Statement statement) {
    if (statement instanceof Statement.Adjustment(var columns, var factorCall, int exponent)) {
      Term factor = expressions.checkExpression(factorCall).requireTerm();
      for (Expression column : columns) {
        lowering
            .getSplitAdjustments()
            .declareColumn(expressions.checkExpression(column), factor, exponent);
      }
    }
  }

  private void checkStatement(Statement statement) {
    switch (statement) {
      case Statement.Assignment assignment -> checkAssignment(assignment);
      case Statement.FunctionDeclaration function -> expressions.defineFunction(function);
      case Statement.Filter filter -> checkFilter(filter);
      case Statement.RowKey rowKey -> checkRowKey(rowKey);
      case Statement.StateDeclaration state -> checkState(state);
      case Statement.Loop loop -> checkLoop(loop);
      case Statement.Namespace(Token name, List<Statement> definitions) -> {
        expressions.defineNamespace(name);
        checkStatements(definitions, expressions.getScope().enterNamespace(name), name);
      }
      default -> {}
    }
  }

  private void checkState(Statement.StateDeclaration state) {
    Token name = expressions.getScope().qualifyName(state.name());
    Argument value = expressions.checkExpression(state.value());
    Argument condition =
        state.condition() == null ? null : expressions.checkExpression(state.condition());
    Value.Bars bars = states.defineState(name, value, condition);
    stateLags = stateLags.merge(bars.lags().findings());
    expressions.defineValue(state.name(), bars);
    builder.nameTerm(name.text(), bars.term());
    checkSize(name.position());
  }

  private void checkLoop(Statement.Loop loop) {
    Value.Elements list =
        expressions
            .checkExpression(loop.elements())
            .requireKind(Value.Elements.class, "a list", "for n in [5, 10, 20]");
    for (Argument element : list.elements()) {
      checkStatements(
          loop.body(),
          expressions.getScope().bindVariable(loop.variable(), element),
          loop.variable());
    }
  }

  private void checkStatements(List<Statement> statements, NameScope scope, Token opener) {
    expressions.runInScope(
        scope, opener.position(), () -> statements.forEach(this::checkStatement));
  }

  /** A library that adds an output must not change the results of the flows that include it. */
  private void refuseInNamespace(Token keyword) {
    if (!expressions.getScope().prefix().isEmpty()) {
      throw keyword
          .position()
          .createError(
              "A file that is included with 'as' cannot have the statement '%s'"
                  .formatted(keyword.text()),
              "Use 'let' in it, or include it without 'as'.");
    }
  }

  private void checkAssignment(Statement.Assignment assignment) {
    Token name = assignment.name();
    Argument argument = expressions.checkExpression(assignment.value());
    if (argument.value() instanceof Value.Bars bars) {
      builder.nameTerm(expressions.getScope().qualifyName(name).text(), bars.term());
    }
    switch (assignment.keyword().text()) {
      case "param" -> defineParameter(name, argument);
      case "let" -> expressions.defineLet(name, argument);
      default -> {
        refuseInNamespace(assignment.keyword());
        addOutput(expressions.getScope().qualifyName(name), argument);
        // `output x = x` publishes an earlier definition under its own name.
        if (!(assignment.value() instanceof Expression.Name reference
            && reference.name().equals(name.text()))) {
          expressions.defineValue(name, argument.value());
        }
      }
    }
  }

  private void defineParameter(Token name, Argument defaultValue) {
    String qualifiedName = expressions.getScope().qualifyName(name).text();
    double number =
        overrides.getOrDefault(
                qualifiedName, defaultValue.requireConstant("param " + qualifiedName))
            + 0.0;
    if (!Double.isFinite(number)) {
      throw name.position()
          .createError(
              "The run overrides %s with %s".formatted(qualifiedName, number),
              "Pass a finite number.");
    }
    parameters.put(qualifiedName, number);
    expressions.defineValue(name, lowering.lowerNumber(number));
  }

  private void addOutput(Token name, Argument argument) {
    if (RESERVED_COLUMNS.contains(name.text()) || outputs.put(name.text(), argument) != null) {
      throw name.position()
          .createError(
              "The result already has a column '%s'".formatted(name.text()), "Rename this output.");
    }
    builder.addOutput(name.text(), argument.requireNumber().requireTerm());
    checkSize(name.position());
  }

  /** An unused definition does not count. */
  private RestatedLags findRestatedLags() {
    return outputs.values().stream()
        .map(output -> LagAnalysis.publishOutput(output, rowSelectors))
        .reduce(stateLags, RestatedLags::merge);
  }

  private void checkFilter(Statement.Filter filter) {
    refuseInNamespace(filter.keyword());
    if (filterKeyword != null) {
      throw filter
          .keyword()
          .position()
          .createError("The flow already has a filter", "Combine the conditions with 'and'.");
    }
    filterKeyword = filter.keyword();
    Argument condition = expressions.checkExpression(filter.condition());
    builder.setFilter(condition.requireNumber().requireTerm());
    rowSelectors.add(condition);
    checkSize(filter.keyword().position());
  }

  private void checkRowKey(Statement.RowKey statement) {
    refuseInNamespace(statement.keyword());
    if (rowKeyKeyword != null) {
      throw statement
          .keyword()
          .position()
          .createError("The flow already has a key", "List the expressions, as in 'key [a, b]'.");
    }
    rowKeyKeyword = statement.keyword();
    List<Argument> parts = BoundCall.listGroups(expressions.checkExpression(statement.groups()));
    builder.setRowKey(parts.stream().map(part -> part.requireGroupTerm("key")).toList());
    rowSelectors.addAll(parts);
    checkSize(statement.keyword().position());
  }

  private void checkSize(Position position) {
    if (builder.getNodeCount() > MAX_NODE_COUNT || outputs.size() > MAX_OUTPUT_COUNT) {
      throw position.createError(
          "The flow has %s outputs and %s distinct expressions"
              .formatted(outputs.size(), builder.getNodeCount()),
          "The limits are %s and %s. Split the flow.".formatted(MAX_OUTPUT_COUNT, MAX_NODE_COUNT));
    }
  }

  private void checkOverrides() {
    for (String name : overrides.keySet()) {
      if (!parameters.containsKey(name)) {
        throw flowStart.createError(
            "The flow has no param '%s' to override".formatted(name),
            Suggestions.suggestOneOf(name, parameters.keySet(), "params"));
      }
    }
  }

  /** Checks that the rows of a window cannot depend on keys without records. */
  private void checkRows() {
    if (outputs.isEmpty()) {
      throw flowStart.createError(
          "The flow has no output", "Add a statement 'output NAME = EXPRESSION'.");
    }
    List<Typing> typings =
        outputs.values().stream().map(output -> output.requireTerm().getTyping()).toList();
    if (typings.stream().allMatch(Typing::global)) {
      if (filterKeyword != null) {
        throw filterKeyword
            .position()
            .createError(
                "A flow whose outputs are all global has one row, and takes no filter",
                "To narrow a cross-section, write cs_mean(if(condition, x, null)).");
      }
    } else if (rowKeyKeyword == null && typings.stream().noneMatch(Typing::keyBound)) {
      throw Argument.createKeyBindingError(
          outputs.firstEntry().getValue().position(),
          "The flow needs a key-bound output",
          outputs.values());
    }
  }

  private Plan buildPlan(FlowDefinition definition) {
    List<Input> inputs =
        declarations.getDatasets().values().stream().map(Value.Dataset::input).toList();
    if (inputs.isEmpty()) {
      throw flowStart.createError("The flow has no input", "Add a statement 'input DATASET'.");
    }
    Plan plan =
        builder.build(
            declarations.getFlowName(),
            inputs,
            parameters,
            declarations.getPluginIds(),
            declarations.resolveStartTime(
                builder.getSchedule(), states.findFirstState().orElse(null)),
            declarations.getVersion());
    return rowKeyKeyword == null
        ? plan
        : RowKeyChecker.checkPlan(plan, definition, rowKeyKeyword, outputs, filterKeyword);
  }
}
