package io.fenceline.flow.check;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Period;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Plugin;
import io.fenceline.flow.operator.PluginVerifier;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Expression;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Statement;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The statements that apply to the whole flow, wherever they stand, resolved against the catalog.
 */
final class Declarations {
  private static final int MAX_INPUT_COUNT = 32;
  private static final int MAX_LEVEL_COUNT = 32;

  private final FlowEnvironment environment;
  private final LanguageVersion version;
  private final Map<String, Token> names = new HashMap<>();
  private final Map<String, Expression.DurationLiteral> durations = new HashMap<>();
  private final Map<String, Value.Dataset> datasets = new LinkedHashMap<>();
  private final Map<String, OperatorDefinition> operators = new HashMap<>();
  private final Map<Input, Position> inputPositions = new HashMap<>();
  private final Set<ContentHash> pluginIds = new HashSet<>();
  private final Set<String> pluginOperatorNames = new HashSet<>();

  Declarations(List<Statement> statements, FlowEnvironment environment, LanguageVersion version) {
    this.environment = environment;
    this.version = version;
    OperatorCatalog.listDefinitions(version)
        .forEach(operator -> operators.put(operator.getName(), operator));
    for (Statement statement : statements) {
      switch (statement) {
        case Statement.Directive(Token keyword, Token name) when keyword.text().equals("plugin") ->
            addPlugin(name);
        case Statement.Directive(Token keyword, Token name) -> putOnce(names, keyword, name);
        case Statement.Timing(Token keyword, var duration) -> putOnce(durations, keyword, duration);
        case Statement.InputDeclaration input ->
            addInput(version.isAtLeast(LanguageVersion.V5) ? input.resolveLoneStated() : input);
        default -> {}
      }
    }
  }

  static CompileException createDuplicateError(Token name) {
    return name.position()
        .createError(
            "'%s' is already defined".formatted(name.text()), "Remove or rename one of the two.");
  }

  private static <T> void putOnce(Map<String, T> definitions, Token name, T value) {
    if (definitions.put(name.text(), value) != null) {
      throw createDuplicateError(name);
    }
  }

  LanguageVersion getVersion() {
    return version;
  }

  FlowEnvironment getEnvironment() {
    return environment;
  }

  String getFlowName() {
    Token name = names.get("flow");
    return name == null ? "unnamed" : name.text();
  }

  /** Returns the inputs by the names that expressions use, in declaration order. */
  Map<String, Value.Dataset> getDatasets() {
    return datasets;
  }

  Map<String, OperatorDefinition> getOperators() {
    return operators;
  }

  boolean isReservedName(String name) {
    return OperatorCatalog.isReservedName(name) || pluginOperatorNames.contains(name);
  }

  Set<ContentHash> getPluginIds() {
    return pluginIds;
  }

  private void addPlugin(Token name) {
    byte[] jar =
        environment
            .findPlugin(name.text())
            .orElseThrow(() ->
                name.position()
                    .createError(
                        "Unknown plug-in '%s'".formatted(name.text()),
                        "Upload it with 'fenceline plugin add'."));
    Plugin plugin =
        ServiceLoader.load(PluginVerifier.class, PluginVerifier.class.getClassLoader())
            .findFirst()
            .orElseThrow()
            .verifyJar(jar, version);
    if (!pluginIds.add(plugin.getId())) {
      return;
    }
    for (OperatorDefinition operator : plugin.createDefinitions()) {
      operators.put(operator.getName(), operator);
      if (!pluginOperatorNames.add(operator.getName())) {
        throw name.position()
            .createError(
                "An earlier plug-in also defines '%s'".formatted(operator),
                "Rename the operator in one of the two jars.");
      }
    }
  }

  /** An exact repeat is allowed, so that a flow and a file that it includes can both declare it. */
  private void addInput(Statement.InputDeclaration declaration) {
    Token name = declaration.dataset();
    DatasetBinding binding =
        environment
            .findDataset(name.text())
            .orElseThrow(() ->
                name.position()
                    .createError(
                        "Unknown dataset '%s'".formatted(name.text()),
                        Suggestions.suggestOneOf(
                            name.text(), environment.listDatasetNames(), "datasets")));
    Input input = createInput(declaration, binding);
    for (var existing : datasets.entrySet()) {
      if (existing.getValue().input().name().equals(input.name())) {
        if (existing.getKey().equals(declaration.alias().text())
            && existing.getValue().input().equals(input)) {
          return;
        }
        throw name.position()
            .createError(
                "Dataset '%s' is already an input, with another name, other keys or other times"
                    .formatted(name.text()),
                "Keep one 'input' statement for each dataset.");
      }
    }
    if (datasets.size() == MAX_INPUT_COUNT) {
      throw name.position()
          .createError(
              "The flow has more than %s inputs".formatted(MAX_INPUT_COUNT), "Split the flow.");
    }
    putOnce(datasets, declaration.alias(), new Value.Dataset(input, binding.schema()));
    inputPositions.put(input, name.position());
  }

  private Input createInput(Statement.InputDeclaration declaration, DatasetBinding binding) {
    Token name = declaration.dataset();
    Set<String> keys = declaration.keys() == null ? null : new TreeSet<>(declaration.keys());
    UpstreamBinding upstream = binding.upstream();
    if (upstream == null) {
      ContentHash datasetId =
          declaration.isAsStated()
              ? StatedTimes.deriveDatasetId(binding.datasetId())
              : binding.datasetId();
      return new Input(
          name.text(),
          datasetId,
          keys == null ? null : List.copyOf(keys),
          null,
          declaration.isAsStated());
    }
    if (declaration.isAsStated()) {
      throw name.position()
          .createError(
              "'%s' is a flow, and only a dataset can be read as stated".formatted(name.text()),
              "Write 'as stated' in the flow that reads the dataset.");
    }
    if (upstream.level() >= MAX_LEVEL_COUNT) {
      throw name.position()
          .createError(
              "The chain of flows would have more than %s levels".formatted(MAX_LEVEL_COUNT),
              "Merge some of its flows.");
    }
    if (keys != null) {
      keys.add(Upstream.WINDOW_KEY);
    }
    return new Input(
        binding.datasetId().toString(),
        binding.datasetId(),
        keys == null ? null : List.copyOf(keys),
        new Upstream(binding.datasetId(), upstream, upstream.createSchedule(environment)),
        false);
  }

  Schema getSchema(Input input) {
    return datasets.values().stream()
        .filter(dataset -> dataset.input().equals(input))
        .findFirst()
        .orElseThrow()
        .schema();
  }

  Position getPosition(Input input) {
    return Objects.requireNonNull(inputPositions.get(input));
  }

  /** Reports a missing {@code bar} statement at {@code flowStart}. */
  Schedule createSchedule(Position flowStart) {
    Expression.DurationLiteral bar = durations.get("bar");
    if (bar == null) {
      throw flowStart.createError(
          "The flow has no 'bar' statement", "Add one, such as 'bar 1m' or 'bar 1d'.");
    }
    if (bar.nanos() == 0) {
      throw bar.position().createError("The bar duration is 0", "Write at least 1ms.");
    }
    Expression.DurationLiteral window = durations.getOrDefault("window", bar);
    if (window.nanos() == 0 || window.nanos() % bar.nanos() != 0) {
      throw window
          .position()
          .createError(
              "The window is not a positive multiple of the bar",
              "Change one of the two durations.");
    }
    Token calendarName = names.get("calendar");
    if (calendarName != null && window.nanos() > Times.DAY) {
      throw window
          .position()
          .createError(
              "With a calendar, bars and windows are at most 1d",
              "Write 1d for one in each session, or 'window week' or 'window month'.");
    }
    Expression.DurationLiteral delay = durations.get("delay");
    return new Schedule(
        calendarName == null ? null : resolveCalendar(calendarName),
        bar.nanos(),
        resolvePeriod().map(Period::getDuration).orElse(window.nanos()),
        delay == null ? 0 : delay.nanos(),
        version.isAtLeast(LanguageVersion.V2),
        version.isAtLeast(LanguageVersion.V4));
  }

  /**
   * Returns the time of the {@code start} statement, which a flow has exactly if it has a state.
   */
  OptionalLong resolveStartTime(Schedule schedule, @Nullable Token firstState) {
    Token start = names.get("start");
    if (start == null) {
      if (firstState != null) {
        throw firstState
            .position()
            .createError(
                "A flow with a state needs a 'start' statement",
                "Add one, such as 'start 2020-01-02'.");
      }
      return OptionalLong.empty();
    }
    if (firstState == null) {
      throw start
          .position()
          .createError(
              "The flow has a start, but no state",
              "Remove it, and choose a run's first window with --from.");
    }
    try {
      long time = Times.parse(start.text());
      schedule.requireCovered("start", time);
      if (schedule.findWindowAtOrBefore(time) < schedule.getLastWindow()) {
        return OptionalLong.of(time);
      }
    } catch (FencelineException e) {
      throw start.position().createError(e.getMessage(), "Change the start.");
    }
    throw start.position().createError("No window ends after the start", "Write an earlier time.");
  }

  private Optional<Period> resolvePeriod() {
    Token period = names.get("window");
    if (period != null && durations.containsKey("window")) {
      throw period.position().createError("The flow has two 'window' statements", "Remove one.");
    }
    if (period != null && !names.containsKey("calendar")) {
      throw period
          .position()
          .createError(
              "'window %s' needs a calendar".formatted(period.text()),
              "Add a statement such as 'calendar XNYS'.");
    }
    return Optional.ofNullable(period)
        .map(name -> name.text().equals("week") ? Period.WEEK : Period.MONTH);
  }

  private Calendar resolveCalendar(Token name) {
    return BuiltInCalendars.find(name.text())
        .or(() -> environment.findCalendar(name.text()))
        .map(environment::applyChanges)
        .orElseThrow(() ->
            name.position()
                .createError(
                    "Unknown calendar '%s'".formatted(name.text()),
                    "XNYS and \"XNYS-2000\" are built in. Add others with 'fenceline calendar add'."));
  }
}
