package io.fenceline.gateway.flows;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.gateway.extensions.ModelFeatures;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Compiles submitted flows against the catalog. Thread-safe. */
public final class FlowBinder {
  private final NodeContext node;
  private final CalendarRegistry calendars;
  private final NodeUses nodeUses = new NodeUses();
  private final Function<String, Optional<byte[]>> pluginFinder;
  private final ModelFeatures modelFeatures;
  private final StoredFlows storedFlows;

  /** {@code pluginFinder} returns the content of the operator jar with a given name. */
  public FlowBinder(
      NodeContext node,
      CalendarRegistry calendars,
      Function<String, Optional<byte[]>> pluginFinder,
      ModelFeatures modelFeatures,
      StoredFlows storedFlows) {
    this.node = node;
    this.storedFlows = storedFlows;
    this.calendars = calendars;
    this.pluginFinder = pluginFinder;
    this.modelFeatures = modelFeatures;
  }

  public StoredFlows getStoredFlows() {
    return storedFlows;
  }

  public NodeUses getNodeUses() {
    return nodeUses;
  }

  /**
   * Compiles a flow whose inputs are other flows, or among {@code datasets}.
   *
   * @param user owns the input flows that name no owner
   * @param readCheck throws for a dataset that the flow's user may not read
   */
  public BoundFlow compileFlow(
      String user,
      FlowFiles files,
      Map<String, Double> params,
      DatasetLookup datasets,
      Consumer<String> readCheck) {
    params.forEach((name, value) ->
        Arguments.checkArgument(
            Double.isFinite(value), "Param " + name + "=" + value + " must be finite"));

    var environment =
        new FlowEnvironment() {
          @Override
          public Optional<DatasetBinding> findDataset(String name) {
            Optional<DatasetBinding> flow =
                findFlow(name, user, datasets.findDataset(name).isPresent());
            if (flow.isPresent()) {
              for (var source : Objects.requireNonNull(flow.get().upstream()).datasets()) {
                readCheck.accept(source.name());
                if (datasets.findDataset(source.name()).isEmpty()) {
                  datasets.checkMissingDataset(source.name());
                }
              }
              return flow;
            }
            readCheck.accept(name);
            DatasetInfo dataset = datasets.findDataset(name).orElse(null);
            if (dataset == null) {
              datasets.checkMissingDataset(name);
              return Optional.empty();
            }
            return Optional.of(new DatasetBinding(dataset.datasetId(), dataset.schema()));
          }

          @Override
          public Optional<Calendar> findCalendar(String name) {
            return calendars.findOriginal(name);
          }

          @Override
          public List<CalendarChange> listCalendarChanges(ContentHash changeKey) {
            return calendars.listChanges(changeKey);
          }

          @Override
          public Optional<byte[]> findPlugin(String name) {
            return pluginFinder.apply(name);
          }

          @Override
          public Set<List<String>> listFeatureNames(String model) {
            return modelFeatures.listFeatureNames(datasets.findDataset(model).orElseThrow());
          }

          @Override
          public Collection<String> listDatasetNames() {
            return datasets.listNames();
          }
        };
    var source =
        new FlowSource(
            Objects.requireNonNullElse(files.fileName(), "flow"), files.text(), files.includes());
    // A worker of the previous release refuses a definition of the current language version.
    LanguageVersion version =
        node.isAtLeast(FeatureLevel.RELEASE_0_7) ? LanguageVersion.CURRENT : LanguageVersion.V5;
    CompiledFlow compiled = FlowCompiler.compile(source, params, environment, version);
    return storedFlows
        .bindInputs(compiled.definition(), compiled.plan(), datasets)
        .withRestatedLags(compiled.restatedLags());
  }

  /** A flow takes precedence, so that nobody can shadow it by creating a dataset of its name. */
  private Optional<DatasetBinding> findFlow(String name, String user, boolean isDatasetName) {
    try {
      return FlowReference.parse(name, user).map(storedFlows::bindReference);
    } catch (FencelineException e) {
      if (isDatasetName && e.getErrorCode() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
