package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.live.PartitionProtocol.Interest;
import io.fenceline.worker.live.PartitionProtocol.SeriesRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the callers of a hosted partition have recently asked for. Not thread-safe. */
final class SeriesRegistry {
  /** Covers a paused caller's return, and the move of its streams. */
  private static final long EXPIRY_NANOS = 20 * Times.SECOND;

  /** An imported dataset is live again as soon as another stream reads it. */
  private static final long NOT_LIVE_RETRY_NANOS = 500 * Times.MILLISECOND;

  /** One request's series. {@code flowKeys} are those of the flow that names it. */
  record Registration(HostedSeries hosted, Demand demand, @Nullable Set<String> flowKeys) {}

  private final PlanCache plans;
  private final Map<SeriesRequest, Registration> registrations = new LinkedHashMap<>();
  private final Map<SeriesRequest, Long> lastRequestNanos = new HashMap<>();
  private final Map<Series, HostedSeries> hostedSeries = new HashMap<>();
  private List<Input> inputs = List.of();
  private @Nullable Map<Series, Demand> demands;
  private long lastUseNanos = System.nanoTime();

  SeriesRegistry(PlanCache plans) {
    this.plans = plans;
  }

  /** Compiles the flows that came with {@code interest}. It is thread-safe, and can take long. */
  Map<ContentHash, Plan> compileFlows(Interest interest) {
    Map<ContentHash, Plan> compiled = new HashMap<>();
    interest
        .flows()
        .forEach(flow -> compiled.put(ContentHash.of(flow.definition()), plans.getPlan(flow)));
    return compiled;
  }

  /** Registers or renews the interest's series, and returns the flows that it lacks for that. */
  List<ContentHash> registerSeries(Interest interest, Map<ContentHash, Plan> compiled) {
    lastUseNanos = System.nanoTime();
    Set<ContentHash> missingDefinitionHashes = new HashSet<>();
    for (SeriesRequest request : interest.series()) {
      Plan plan = compiled.get(request.definitionHash());
      if (plan != null && !registrations.containsKey(request)) {
        addRegistration(request, plan);
      }
      if (registrations.containsKey(request)) {
        lastRequestNanos.put(request, lastUseNanos);
      } else {
        missingDefinitionHashes.add(request.definitionHash());
      }
    }
    if (inputs.isEmpty() && !compiled.isEmpty()) {
      inputs = compiled.values().iterator().next().getInputs();
    }
    return List.copyOf(missingDefinitionHashes);
  }

  @Nullable Registration findRegistration(SeriesRequest request) {
    return registrations.get(request);
  }

  /** Returns the most past steps of a series that any caller asks to keep. */
  int findRetainedStepCount(HostedSeries hosted) {
    return registrations.entrySet().stream()
        .filter(entry -> entry.getValue().hosted.equals(hosted))
        .mapToInt(entry -> entry.getKey().retainedStepCount())
        .max()
        .orElse(0);
  }

  @Nullable HostedSeries findSeries(Series series) {
    return hostedSeries.get(series);
  }

  Collection<HostedSeries> listSeries() {
    return hostedSeries.values();
  }

  /** Returns the inputs of one of the flows. All have the same datasets. */
  List<Input> getInputs() {
    return inputs;
  }

  /** Returns the merged demand of each series that has not failed. */
  Map<Series, Demand> mergeRequestedDemands() {
    Map<Series, Demand> merged = new LinkedHashMap<>();
    for (Registration registration : registrations.values()) {
      if (registration.hosted.failure == null) {
        merged.merge(registration.hosted.series, registration.demand, Demand::merge);
      }
    }
    return merged;
  }

  /**
   * Returns what an aggregator should compute. The series of a scan get its longest horizon, which
   * it revises anyway, so few of the streams that join need another aggregator.
   */
  Map<Series, Demand> getDemands() {
    if (demands == null) {
      Map<Series, Demand> merged = mergeRequestedDemands();
      for (List<Series> scan : Series.groupByScan(merged)) {
        int horizon = scan.stream().map(merged::get).mapToInt(Demand::horizon).max().orElseThrow();
        scan.forEach(
            series -> merged.computeIfPresent(series, (_, old) -> new Demand(old.keys(), horizon)));
      }
      demands = merged;
    }
    return demands;
  }

  void failSeries(Series series, FencelineException cause) {
    HostedSeries hosted = hostedSeries.get(series);
    if (hosted != null) {
      hosted.failure = cause;
      hosted.failureNanos = System.nanoTime();
      demands = null;
    }
  }

  /** Forgets what nobody has asked for recently, and tells whether that is everything. */
  boolean expireSeries() {
    long nowNanos = System.nanoTime();
    for (HostedSeries hosted : hostedSeries.values()) {
      if (hosted.failure != null
          && hosted.failure.getErrorCode() == ErrorCode.DATASET_NOT_LIVE
          && nowNanos - hosted.failureNanos > NOT_LIVE_RETRY_NANOS) {
        hosted.failure = null;
        demands = null;
      }
    }
    if (lastRequestNanos.values().removeIf(nanos -> nowNanos - nanos > EXPIRY_NANOS)) {
      registrations.keySet().retainAll(lastRequestNanos.keySet());
      hostedSeries
          .values()
          .retainAll(
              registrations.values().stream()
                  .map(Registration::hosted)
                  .collect(Collectors.toSet()));
      demands = null;
    }
    return nowNanos - lastUseNanos > EXPIRY_NANOS;
  }

  private void addRegistration(SeriesRequest request, Plan plan) {
    int aggregateIndex =
        plan.getAggregates().stream()
            .map(Node.Aggregate::contentId)
            .toList()
            .indexOf(request.aggregateId());
    Series series = Series.of(plan, aggregateIndex, request.isShared());
    Set<String> flowKeys = Demand.listDemands(plan).get(aggregateIndex).keys();
    var demand = new Demand(request.isAllKeys() ? null : flowKeys, request.horizon());
    HostedSeries hosted = hostedSeries.computeIfAbsent(series, HostedSeries::new);
    registrations.put(request, new Registration(hosted, demand, flowKeys));
    demands = null;
  }
}
