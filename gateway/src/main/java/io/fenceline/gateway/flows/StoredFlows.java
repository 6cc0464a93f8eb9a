package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.flows.FlowApi;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.ContentHash;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.SplitDependentOutputs;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Loads the flows that earlier runs define, and describes them as inputs. Thread-safe. */
public final class StoredFlows {

  /** The estimated heap of a plan for each of its nodes. */
  public static final int BYTES_PER_NODE = 1_000;

  public record StoredFlow(
      FlowDefinition definition, Plan plan, long keyCount, List<String> splitDependentOutputs)
      implements SplitDependentOutputs.Flow {
    /** Returns 1 if it reads only datasets, and otherwise one more than its highest input. */
    public int getLevel() {
      return 1
          + plan.getInputs().stream()
              .map(Input::upstream)
              .mapToInt(upstream -> upstream == null ? 0 : upstream.getBinding().level())
              .max()
              .orElse(0);
    }
  }

  private final ClusterClients cluster;
  private final FlowRegistry registry;
  private final Cache<String, StoredFlow> flowsByRunId =
      HeapCaches.buildCache(
          MemoryUse.STORED_FLOWS,
          Caffeine.newBuilder()
              .weigher((String _, StoredFlow flow) ->
                  flow.definition().encode().length
                      + BYTES_PER_NODE * flow.plan().getNodes().size()));

  public StoredFlows(ClusterClients cluster, FlowRegistry registry) {
    this.cluster = cluster;
    this.registry = registry;
  }

  public StoredFlow getFlow(String runId) {
    return getFlow(runId, () -> cluster.gate().getRunSpec(RunId.parse(runId)));
  }

  /** Returns the flow of a run that need not be submitted yet. */
  public StoredFlow getFlow(RunSpec run) {
    return getFlow(run.runId().text(), () -> run);
  }

  /** Returns an input flow, with the parameters of {@link FlowRegistry#resolveUpstreamRun}. */
  public StoredFlow getFlow(String reference, String runId, ContentHash flowId) {
    return getFlow(runId, () -> getUpstreamSpec(reference, runId, flowId));
  }

  private StoredFlow getFlow(String runId, Supplier<RunSpec> specReader) {
    StoredFlow flow = flowsByRunId.getIfPresent(runId);
    if (flow == null || !cluster.calendars().isCurrent(flow.definition().groupCalendarChanges())) {
      RunSpec spec = specReader.get();
      CompiledFlow compiled = compileFlow(cluster, spec);
      ColumnChoice columns = spec.flow().columns();
      flow =
          new StoredFlow(
              compiled.definition(),
              compiled.plan(),
              columns == null ? 1 : columns.keyCount(),
              compiled.splitDependentOutputs());
      flowsByRunId.put(runId, flow);
    }
    return flow;
  }

  /** Returns the run that {@link FlowRegistry#resolveUpstreamRun} selects. */
  public RunSpec getUpstreamSpec(String reference, String runId, ContentHash flowId) {
    return cluster
        .gate()
        .getRunSpec(RunId.parse(registry.resolveUpstreamRun(reference, runId, flowId)));
  }

  /** Compiles a run's flow with the recent changes of its calendars. */
  public static CompiledFlow compileFlow(ClusterClients cluster, RunSpec run) {
    return FlowCompiler.compile(
        FlowDefinition.decode(run.flow().definition()),
        cluster.calendars()::listChanges,
        cluster.scorers());
  }

  /** Resolves a reference to what the compiler needs, or fails with {@code NOT_FOUND}. */
  DatasetBinding bindReference(FlowReference reference) {
    FlowAliases.Move move =
        FlowReference.isAlias(reference.selector())
            ? registry.getAliases().getLastMove(reference)
            : null;
    FlowApi.FlowVersion version =
        registry.getVersion(move == null ? reference : reference.withVersion(move.version()));
    StoredFlow flow = getFlow(version.runId());
    Plan plan = flow.plan();
    Schedule schedule = plan.getSchedule();
    String calendarName = BoundFlow.getCalendarName(flow.definition(), plan);
    List<String> splitDependentOutputs =
        new SplitDependentOutputs(
                (input, flowId) -> getFlow(input.reference(), input.runId(), flowId))
            .listOutputs(flow);
    return new DatasetBinding(
        plan.getFlowId(),
        Upstream.createSchema(plan.getOutputNames()),
        new UpstreamBinding(
            reference.withVersion(version.version()).toString(),
            move == null ? null : findEffectiveTime(move, schedule),
            version.runId(),
            calendarName,
            calendarName == null ? null : flow.definition().calendars().get(calendarName),
            schedule.getBarDuration(),
            schedule.getWindowDuration(),
            schedule.getDelay(),
            schedule.hasWholeSessionDays(),
            plan.isSummary(),
            (plan.isSummary() ? 1 : flow.keyCount()) * plan.getOutputs().size() * Double.BYTES,
            flow.getLevel(),
            flow.definition().listSourceDatasets(),
            plan.hasStates() ? plan.getStartTime().orElseThrow() : null,
            schedule.hasScheduledWeeks(),
            splitDependentOutputs.isEmpty() ? null : splitDependentOutputs));
  }

  private static long findEffectiveTime(FlowAliases.Move move, Schedule schedule) {
    return move.firstWindow() <= schedule.getFirstWindow()
        ? move.setTime()
        : Math.max(
            move.setTime(),
            schedule.getAsOfTime(Math.min(move.firstWindow(), schedule.getLastWindow())));
  }

  /** Adds the state of a flow's inputs, of which {@code datasets} has the preferred states. */
  public BoundFlow bindInputs(FlowDefinition definition, Plan plan, DatasetLookup datasets) {
    Map<ContentHash, DatasetInfo> infosById = new HashMap<>();
    for (String name : definition.listSourceNames()) {
      datasets.findDataset(name).ifPresent(dataset -> infosById.put(dataset.datasetId(), dataset));
    }
    return bindInputs(definition, plan, infosById, new LinkedHashMap<>());
  }

  /** Returns the flow of a run, with the present state of the generations that it reads. */
  public BoundFlow bindCurrentInputs(String runId) {
    return bindCurrentInputs(getFlow(runId));
  }

  public BoundFlow bindCurrentInputs(StoredFlow flow) {
    return bindInputs(flow.definition(), flow.plan(), new CurrentDatasets(cluster.catalog()));
  }

  private BoundFlow bindInputs(
      FlowDefinition definition,
      Plan plan,
      Map<ContentHash, DatasetInfo> infosById,
      Map<ContentHash, BoundFlow> upstreamsById) {
    Map<String, DatasetInfo> infosByName = new HashMap<>();
    long keyCount = 1;
    for (Input input : plan.getInputs()) {
      Upstream upstream = input.upstream();
      DatasetInfo info;
      if (upstream != null && !infosById.containsKey(input.datasetId())) {
        BoundFlow bound = upstreamsById.get(input.datasetId());
        if (bound == null) {
          UpstreamBinding binding = upstream.getBinding();
          StoredFlow stored = getFlow(binding.reference(), binding.runId(), input.datasetId());
          bound = bindInputs(stored.definition(), stored.plan(), infosById, upstreamsById);
          upstreamsById.put(input.datasetId(), bound);
        }
        info = describeResults(input.getLabel(), bound, findMaxFrontier(plan.getSchedule(), bound));
      } else if (input.isAsStated()) {
        ContentHash generationId =
            Objects.requireNonNull(definition.datasets().get(input.name())).datasetId();
        info = infosById.computeIfAbsent(generationId, this::getGeneration).toStatedView();
      } else {
        info = infosById.computeIfAbsent(input.datasetId(), this::getGeneration);
      }
      infosByName.put(input.name(), info);
      keyCount =
          Math.max(
              keyCount,
              input.keys() == null ? info.statistics().estimateKeyCount() : input.keys().size());
    }
    List<DatasetInfo> sources =
        definition.listSourceDatasets().stream()
            .map(source -> Objects.requireNonNull(infosById.get(source.datasetId())))
            .toList();
    return new BoundFlow(
        definition,
        plan,
        infosByName,
        keyCount,
        sources,
        List.copyOf(upstreamsById.values()),
        RestatedLags.NONE);
  }

  private DatasetInfo getGeneration(ContentHash datasetId) {
    return cluster
        .catalog()
        .call(new ReadManifest(datasetId, Long.MAX_VALUE, DatasetInfo.NO_FRONTIER, false, 0))
        .dataset();
  }

  /**
   * Returns the greatest frontier that {@code upstream} has for {@code reader}. A run fixes both
   * calendars through its last window, so that window must not end after the upstream calendar, or
   * after both the present and the datasets' frontier.
   */
  private long findMaxFrontier(Schedule reader, BoundFlow upstream) {
    Calendar calendar = upstream.plan().getSchedule().getCalendar();
    if (calendar == null && reader.getCalendar() == null) {
      return Long.MAX_VALUE;
    }
    long sourceFrontier =
        upstream.sources().stream().mapToLong(DatasetInfo::frontier).min().orElseThrow();
    long maxWindowEnd =
        Math.min(
            Math.max(cluster.getWallNanos(), sourceFrontier),
            calendar == null ? Long.MAX_VALUE : calendar.getLastClose());
    return Math.min(maxWindowEnd, Long.MAX_VALUE - reader.getDelay()) + reader.getDelay();
  }

  /** Describes the windows that a flow's inputs allow, published or not, as a dataset. */
  private static DatasetInfo describeResults(String reference, BoundFlow flow, long maxFrontier) {
    Schedule schedule = flow.plan().getSchedule();
    long inputFrontier = flow.getFrontier();
    long firstWindow =
        WindowResolver.findFirstWindow(schedule, new InputReads(flow).listRangeDatasets());
    long lastWindow = schedule.findLastSealedWindow(inputFrontier);
    if (flow.plan().hasStates()) {
      long startWindow =
          schedule.findWindowAtOrBefore(flow.plan().getStartTime().orElseThrow()) + 1;
      // An on-seal reader needs a default start even if that window is not sealed yet.
      firstWindow = Math.max(firstWindow, Math.min(startWindow, lastWindow));
    }
    int keyCount = flow.plan().isSummary() ? 1 : Math.toIntExact(flow.keyCount());
    return new DatasetInfo(
        reference,
        flow.plan().getFlowId(),
        BoundFlow.FLOW_GENERATION,
        Upstream.createSchema(flow.plan().getOutputNames()),
        Math.min(
            maxFrontier,
            lastWindow >= schedule.getLastWindow() || inputFrontier == DatasetInfo.NO_FRONTIER
                ? inputFrontier
                : schedule.getAsOfTime(lastWindow + 1) - 1),
        false,
        ContentHash.ZERO,
        firstWindow > lastWindow
            ? DatasetStatistics.EMPTY
            : new DatasetStatistics(
                (long) ((lastWindow - firstWindow + 1.0) * keyCount),
                schedule.getWindowEnd(firstWindow),
                schedule.getWindowEnd(lastWindow),
                schedule.getAsOfTime(firstWindow),
                schedule.getAsOfTime(lastWindow),
                keyCount,
                0),
        null);
  }
}
