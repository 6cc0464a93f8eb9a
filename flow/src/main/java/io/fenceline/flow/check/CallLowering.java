package io.fenceline.flow.check;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.DateField;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.ReturnNoise;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Turns literals and bound calls into plan terms or record expressions, and derives their typing.
 */
final class CallLowering {
  private final PlanBuilder builder;

  private final Declarations declarations;
  private final SplitAdjustments splitAdjustments;
  private final StringLowering strings;
  private final FeatureOrderChecker featureOrders = new FeatureOrderChecker();

  CallLowering(PlanBuilder builder, Declarations declarations) {
    this.builder = builder;
    this.declarations = declarations;
    strings = new StringLowering(builder);
    splitAdjustments = new SplitAdjustments(this, builder.getSchedule(), declarations.getVersion());
  }

  SplitAdjustments getSplitAdjustments() {
    return splitAdjustments;
  }

  FeatureOrderChecker getFeatureOrders() {
    return featureOrders;
  }

  LanguageVersion getVersion() {
    return declarations.getVersion();
  }

  long getDelay() {
    return builder.getSchedule().getDelay();
  }

  Value.Bars lowerNumber(double number) {
    return new Value.Bars(
        builder.createTerm(
            Typing.ofNumber(Double.isNaN(number), true), List.of(), _ -> new Node.Constant(number)),
        new RecordExpression.Constant(number));
  }

  Value.Bars lowerText(String text) {
    return new Value.Bars(
        builder.createTerm(
            new Typing(ValueType.STRING, false, true), List.of(), _ -> new Node.Text(text)),
        new RecordExpression.Text(text));
  }

  Value.Records lowerColumn(Value.Dataset dataset, Token column) {
    return splitAdjustments.deriveColumn(
        RecordLowering.lowerColumn(
            dataset,
            column,
            builder.getSchedule().getCalendar() != null,
            declarations.getVersion()));
  }

  Value lowerCall(BoundCall call) {
    if (call.getOperator().equals(OperatorCatalog.getDefinition("restated"))) {
      Argument operand = call.getOperands().getFirst();
      operand.requireTerm();
      return operand.value();
    }
    call.findArgument("refit").ifPresent(refit -> requireCalendar(refit.position(), "refit"));
    Value.Operand value = splitAdjustments.adjustResult(call, lowerByFamily(call));
    return value instanceof Value.Bars bars
            && declarations.getVersion().isAtLeast(LanguageVersion.V2)
        ? new Value.Bars(
            bars.term(),
            bars.constant(),
            bars.basis(),
            isUnboundByLogic(call, bars.term().getTyping()),
            bars.lags())
        : value;
  }

  private static boolean isUnboundByLogic(BoundCall call, Typing typing) {
    boolean isLogical = Set.of("and", "or").contains(call.getOperator().getName());
    return !typing.keyBound()
        && call.getOperands().stream()
            .anyMatch(operand ->
                operand.isUnboundByLogic()
                    || (isLogical && operand.requireTerm().getTyping().keyBound()));
  }

  private Value.Operand lowerByFamily(BoundCall call) {
    return switch (call.getOperator().getFamily()) {
      case ELEMENTWISE -> lowerElementwise(call);
      case RECORD_JOIN -> RecordLowering.lowerJoin(call);
      case AGGREGATE ->
          new Value.Bars(
              RecordLowering.lowerAggregate(
                  call, call.getOperator(), builder, declarations.getVersion()));
      case TIME_SERIES -> new Value.Bars(lowerTimeSeries(call));
      case PANEL ->
          new Value.Bars(call.getOperator().isFallible() ? lowerTableCall(call) : lowerPanel(call));
      case CROSS_SECTION -> new Value.Bars(new CrossSectionLowering(builder, this).lowerCall(call));
      case SPECIAL ->
          switch (call.getOperator().getName()) {
            case "split_invariant" -> call.getOperands().getFirst().requireOperand();
            case "parse_time" -> lowerTimeParsing(call);
            default -> new Value.Bars(lowerSpecial(call));
          };
    };
  }

  private Value.Operand lowerTimeParsing(BoundCall call) {
    Argument text = call.getOperands().getFirst();
    if (text.findConstant() instanceof RecordExpression.Text(String literal)) {
      return lowerNumber(StringLowering.parseLiteral(literal, text.position(), getVersion()));
    }
    return text.value() instanceof Value.Records
        ? RecordLowering.lowerElementwise(call)
        : new Value.Bars(strings.lowerCall(call, ValueType.NUMBER));
  }

  private Value.Operand lowerElementwise(BoundCall call) {
    List<Argument> variables =
        call.getOperands().stream().filter(operand -> operand.findConstant() == null).toList();
    long recordCount =
        variables.stream().filter(operand -> operand.value() instanceof Value.Records).count();
    if (recordCount > 0 && recordCount < variables.size()) {
      throw call.getPosition()
          .createError(
              "'%s' combines a value per record with a value per bar".formatted(call.getOperator()),
              "Aggregate the column first, with last(...) or sum(...), or read other records with asof(...) or previous(...).");
    }
    if (recordCount > 0) {
      return RecordLowering.lowerElementwise(call);
    }
    OperatorDefinition operator = call.getOperator();
    Term term = createTerm(call, ids -> new Node.Elementwise(operator, ids));
    return new Value.Bars(term, variables.isEmpty() ? ConstantFolder.foldCall(call) : null);
  }

  private Term lowerTimeSeries(BoundCall call) {
    call.findArgument("scope").ifPresent(scope -> requireCalendar(scope.position(), "scope"));
    Options options = correctOptions(call);
    return createTerm(call, ids -> new Node.TimeSeries(call.getOperator(), ids, options));
  }

  private Options correctOptions(BoundCall call) {
    return CorrectionOptions.addOptions(call.getOperator(), call.getOptions(), getVersion());
  }

  private Term lowerTableCall(BoundCall call) {
    call.getOperands()
        .getFirst()
        .requireKeyBoundTerm("The first argument of '%s'".formatted(call.getOperator()));
    return createTerm(call, ids -> new Node.TableCall(call.getOperator(), ids, call.getOptions()));
  }

  private Term lowerPanel(BoundCall call) {
    call.getOperands().getFirst().requireKeyBoundTerm("y of '%s'".formatted(call.getOperator()));
    List<Term> terms = getTerms(call);
    TypingRule rule = call.getOperator().getTypingRule();
    Options options = correctOptions(call);
    Term term =
        builder.createTerm(
            deriveTyping(rule, Node.Panel.omitWeight(terms, call.getOptions())),
            terms,
            ids -> new Node.Panel(call.getOperator(), ids, options));
    // Before version 4, a batch run could omit the forecasts of keys without a weight.
    return declarations.getVersion().isAtLeast(LanguageVersion.V4)
            && rule == TypingRule.ANY_REGRESSOR
            && call.getOptions().contains("weight")
        ? term.withVersionedHash(LanguageVersion.V4)
        : term;
  }

  private Term lowerSpecial(BoundCall call) {
    return switch (call.getOperator().getName()) {
      case "at_key" -> strings.lowerLookup(call);
      case "key" -> strings.lowerKey();
      case "key_part" -> strings.lowerKeyPart(call);
      case "concat" -> strings.lowerCall(call, ValueType.STRING);
      case "first_release" -> {
        if (call.getOperands().getFirst().requireTerm().needsKeyName()) {
          throw Argument.createKeyBindingError(
              call.getPosition(),
              "An argument of 'first_release' that depends on key() or key_part() must be key-bound",
              call.getOperands());
        }
        yield createTerm(call, ids -> new Node.FirstRelease(ids.getFirst()));
      }
      case "bar_end" -> createTerm(call, _ -> new Node.BarDate(DateField.BAR_END));
      case "adjustment_factor" ->
          builder.createTerm(
              Typing.ofNumber(false, false),
              List.of(
                  RecordLowering.lowerAggregate(
                      call,
                      OperatorCatalog.getDefinition("product"),
                      builder,
                      declarations.getVersion())),
              ids -> new Node.AdjustmentFactor(ids.getFirst()));
      case "bar_index" -> createTerm(call, _ -> new Node.BarIndex());
      case "bar_of_session" -> {
        requireCalendar(call.getPosition(), "bar_of_session");
        yield createTerm(call, _ -> new Node.BarOfSession());
      }
      case "month" -> createTerm(call, _ -> new Node.BarDate(DateField.MONTH));
      case "day_of_week" -> createTerm(call, _ -> new Node.BarDate(DateField.DAY_OF_WEEK));
      case "sessions_left_in_month" -> {
        requireCalendar(call.getPosition(), "sessions_left_in_month");
        DateField field =
            declarations.getVersion().isAtLeast(LanguageVersion.V4)
                    && BuiltInCalendars.isXnys2000(
                        requireNonNull(builder.getSchedule().getCalendar()))
                ? DateField.SCHEDULED_SESSIONS_LEFT_IN_MONTH
                : DateField.SESSIONS_LEFT_IN_MONTH;
        yield createTerm(call, _ -> new Node.BarDate(field));
      }
      case "predict" -> lowerPrediction(call);
      default -> throw new IllegalStateException("No lowering for operator " + call.getOperator());
    };
  }

  /** A model scores missing values too, so a mask makes the result null for an absent key. */
  private Term lowerPrediction(BoundCall call) {
    List<Term> features = getTerms(call);
    Typing typing = deriveTyping(call.getOperator().getTypingRule(), features);
    Typing unbound = Typing.ofNumber(false, typing.global());
    Term model = lowerModel(call.findArgument("model").orElseThrow());
    featureOrders.addPrediction(call);
    TreeScorers scorers = declarations.getEnvironment().getTreeScorers();
    Term prediction =
        builder.createTerm(
            unbound,
            Stream.concat(Stream.of(model), features.stream()).toList(),
            ids -> new Node.Predict(ids.getFirst(), ids.subList(1, ids.size()), scorers));
    return features.stream()
        .filter(feature -> feature.getTyping().keyBound())
        .reduce((left, right) -> createElementwise("coalesce", left, right))
        .map(anyFeature ->
            List.of(
                createElementwise("is_null", anyFeature),
                lowerNumber(Double.NaN).term(),
                prediction))
        .map(arguments ->
            builder.createTerm(
                typing,
                arguments,
                ids -> new Node.Elementwise(OperatorCatalog.getDefinition("if"), ids)))
        .orElse(prediction);
  }

  private Term lowerModel(Argument argument) {
    var dataset = (Value.Dataset) argument.value();
    if (!dataset.schema().equals(ModelDataset.SCHEMA)) {
      throw argument
          .position()
          .createError(
              "Dataset '%s' is not a model".formatted(dataset.input().name()),
              "Create a model with 'fenceline model add'.");
    }
    Term versions =
        builder.createAggregate(
            dataset.input(),
            OperatorCatalog.getDefinition("latest"),
            new RecordExpression.Column(ModelDataset.COLUMN, ValueType.STRING),
            null,
            ModelDataset.MAX_AGE);
    return builder.createTerm(
        new Typing(ValueType.STRING, false, true),
        List.of(versions),
        ids -> new Node.AtKey(ids.getFirst(), ModelDataset.KEY));
  }

  Term createElementwise(String name, Term... arguments) {
    return createElementwise(OperatorCatalog.getDefinition(name), arguments);
  }

  Term createElementwise(OperatorDefinition operator, Term... arguments) {
    List<Term> terms = List.of(arguments);
    return builder.createTerm(
        deriveTyping(operator.getTypingRule(), terms),
        terms,
        ids -> new Node.Elementwise(operator, ids));
  }

  private Term createTerm(BoundCall call, Function<List<Integer>, Node> nodeFactory) {
    List<Term> terms = getTerms(call);
    return builder.createTerm(
        deriveTyping(call.getOperator().getTypingRule(), terms), terms, nodeFactory);
  }

  private static Typing deriveTyping(TypingRule rule, List<Term> arguments) {
    return rule.deriveTyping(arguments.stream().map(Term::getTyping).toList());
  }

  List<Term> getTerms(BoundCall call) {
    List<Term> terms = new ArrayList<>();
    call.getOperands().forEach(operand -> terms.add(operand.requireTerm()));
    if (CorrectionOptions.hasTestedRegressors(call, getVersion())) {
      List<Term> variables = Node.Panel.omitWeight(terms, call.getOptions());
      variables.subList(1, variables.size()).replaceAll(x -> ReturnNoise.removeNoise(builder, x));
    }
    return terms;
  }

  private void requireCalendar(Position position, String feature) {
    if (builder.getSchedule().getCalendar() == null) {
      throw position.createError(
          feature + " needs a calendar", "Add a statement such as 'calendar XNYS'.");
    }
  }
}
