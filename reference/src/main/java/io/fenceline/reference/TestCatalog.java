package io.fenceline.reference;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Datasets, calendars and plug-ins in memory. A dataset's id is the hash of its name. */
public record TestCatalog(
    List<TestDataset> datasets, Map<String, Calendar> calendars, Map<String, byte[]> plugins)
    implements FlowEnvironment {
  public TestCatalog(List<TestDataset> datasets, Map<String, Calendar> calendars) {
    this(datasets, calendars, Map.of());
  }

  public static TestCatalog of(TestDataset... datasets) {
    return new TestCatalog(List.of(datasets), Map.of());
  }

  public Plan compileFlow(String text) {
    return FlowCompiler.compile(FlowSource.of(text), Map.of(), this).plan();
  }

  public TestDataset getDataset(String name) {
    return findByName(name).orElseThrow();
  }

  /**
   * Returns a catalog in which each dataset has the versions that {@code mapper} returns for it.
   */
  public TestCatalog mapVersions(Function<TestDataset, List<RecordVersion>> mapper) {
    return new TestCatalog(
        datasets.stream().map(dataset -> dataset.withVersions(mapper.apply(dataset))).toList(),
        calendars,
        plugins);
  }

  @Override
  public Optional<DatasetBinding> findDataset(String name) {
    return findByName(name)
        .map(dataset -> new DatasetBinding(ContentHash.of(name), dataset.schema()));
  }

  @Override
  public Optional<Calendar> findCalendar(String name) {
    return Optional.ofNullable(calendars.get(name));
  }

  @Override
  public Optional<byte[]> findPlugin(String name) {
    return Optional.ofNullable(plugins.get(name));
  }

  private Optional<TestDataset> findByName(String name) {
    return datasets.stream().filter(dataset -> dataset.name().equals(name)).findFirst();
  }
}
