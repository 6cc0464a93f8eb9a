package io.fenceline.flow;

import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.check.FlowChecker;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The compiler's entry point. An error in a flow is a {@code CompileException}. Thread-safe. */
public final class FlowCompiler {
  private FlowCompiler() {}

  /** Compiles a submitted flow, and records what its names resolved to. */
  public static CompiledFlow compile(
      FlowSource source, Map<String, Double> parameters, FlowEnvironment environment) {
    var definition =
        new FlowDefinition(
            FlowDefinition.FORMAT_VERSION,
            source,
            new TreeMap<>(parameters),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>());
    return new CompiledFlow(
        definition,
        FlowChecker.checkFlow(
            source,
            parameters,
            new RecordingEnvironment(environment, definition),
            LanguageVersion.CURRENT));
  }

  public static Plan compile(FlowDefinition definition) {
    return FlowChecker.checkFlow(
        definition.source(),
        definition.parameters(),
        definition,
        LanguageVersion.of(definition.formatVersion()));
  }

  /** Copies each answer of {@code catalog} into {@code definition}. */
  private record RecordingEnvironment(FlowEnvironment catalog, FlowDefinition definition)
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
    public Optional<byte[]> findPlugin(String name) {
      return recordAnswer(definition.plugins(), name, catalog.findPlugin(name));
    }

    @Override
    public Collection<String> listDatasetNames() {
      return catalog.listDatasetNames();
    }

    @Override
    public Set<List<String>> listFeatureNames(String model) {
      return catalog.listFeatureNames(model);
    }

    private static <T> Optional<T> recordAnswer(
        Map<String, T> answers, String name, Optional<T> answer) {
      answer.ifPresent(value -> answers.put(name, value));
      return answer;
    }
  }
}
