package io.fenceline.flow;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.flow.check.FlowChecker;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The compiler's entry point. An error in a flow is a {@code CompileException}. Thread-safe. */
public final class FlowCompiler {
  private FlowCompiler() {}

  /** Compiles a submitted flow, and records what its names resolved to. */
  public static CompiledFlow compile(
      FlowSource source, Map<String, Double> parameters, FlowEnvironment environment) {
    return compile(source, parameters, environment, LanguageVersion.CURRENT);
  }

  /** Compiles a submitted flow by the rules of {@code version}. */
  public static CompiledFlow compile(
      FlowSource source,
      Map<String, Double> parameters,
      FlowEnvironment environment,
      LanguageVersion version) {
    var definition =
        new FlowDefinition(
            version.getNumber(),
            source,
            new TreeMap<>(parameters),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>());
    return FlowChecker.checkFlow(
        definition,
        new RecordingEnvironment(
            environment,
            environment::listCalendarChanges,
            environment.getTreeScorers(),
            definition));
  }

  public static Plan compile(FlowDefinition definition) {
    return FlowChecker.checkFlow(definition, definition).plan();
  }

  /** Compiles a stored flow with other changes of its calendars, and records those. */
  public static CompiledFlow compile(
      FlowDefinition stored,
      Function<ContentHash, List<CalendarChange>> calendarChanges,
      TreeScorers scorers) {
    FlowDefinition changed = stored.withCalendarChanges(calendarChanges);
    Map<ContentHash, List<CalendarChange>> changesByKey = changed.groupCalendarChanges();
    var definition =
        new FlowDefinition(
            stored.formatVersion(),
            stored.source(),
            stored.parameters(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            changed.rowCalendars());
    return FlowChecker.checkFlow(
        definition,
        new RecordingEnvironment(
            stored,
            key -> changesByKey.computeIfAbsent(key, calendarChanges),
            scorers,
            definition));
  }

  /** Copies each answer of {@code catalog} into {@code definition}. */
  private record RecordingEnvironment(
      FlowEnvironment catalog,
      Function<ContentHash, List<CalendarChange>> calendarChanges,
      TreeScorers scorers,
      FlowDefinition definition)
      implements FlowEnvironment {
    @Override
    public Optional<DatasetBinding> findDataset(String name) {
      return recordAnswer(definition.datasets(), name, catalog.findDataset(name));
    }

    @Override
    public Optional<Calendar> findCalendar(String name) {
      return recordAnswer(definition.calendars(), name, catalog.findCalendar(name));
    }

    @Override
    public List<CalendarChange> listCalendarChanges(ContentHash changeKey) {
      return requireNonNull(definition.calendarChanges())
          .computeIfAbsent(changeKey.toString(), _ -> calendarChanges.apply(changeKey));
    }

    @Override
    public Optional<byte[]> findPlugin(String name) {
      return recordAnswer(definition.plugins(), name, catalog.findPlugin(name));
    }

    @Override
    public TreeScorers getTreeScorers() {
      return scorers;
    }

    @Override
    public Collection<String> listDatasetNames() {
      return catalog.listDatasetNames();
    }

    @Override
    public Set<List<String>> listFeatureNames(String model) {
      return catalog.listFeatureNames(model);
    }

    @Override
    public boolean isStored() {
      return catalog.isStored();
    }

    private static <T> Optional<T> recordAnswer(
        Map<String, T> answers, String name, Optional<T> answer) {
      answer.ifPresent(value -> answers.put(name, value));
      return answer;
    }
  }
}
