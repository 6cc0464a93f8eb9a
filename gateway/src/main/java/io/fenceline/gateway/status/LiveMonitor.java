package io.fenceline.gateway.status;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.datasets.LiveStreams;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Observes the live streams, live datasets and calendars. Thread-safe. */
final class LiveMonitor {
  private static final Duration MAX_LAG = Duration.ofSeconds(10);
  private static final Duration MAX_SILENCE = Duration.ofMinutes(1);
  private static final Duration MIN_CALENDAR_REMAINDER = Duration.ofDays(90);
  private static final Duration FAILURE_REPORT_DURATION = Duration.ofDays(1);

  /** A running or recently failed stream. The lag of a failed one keeps growing. */
  record StreamState(String runId, String owner, String flow, boolean isFailed, Duration lag) {}

  /**
   * {@code expectsRows} is false for a sparse dataset or model, and outside its readers' sessions.
   */
  record DatasetState(String name, Duration silence, boolean expectsRows) {}

  record Observation(
      List<StreamState> streams,
      List<DatasetState> datasets,
      Map<String, Duration> calendarRemainders) {
    List<String> listWarnings() {
      List<String> warnings = new ArrayList<>();
      for (StreamState stream : streams) {
        String name = "Stream %s (%s:%s)".formatted(stream.runId(), stream.owner(), stream.flow());
        if (stream.isFailed()) {
          warnings.add(name + " has failed; see `runs show`");
        } else if (stream.lag().compareTo(MAX_LAG) > 0) {
          warnings.add("%s lags by %d s".formatted(name, stream.lag().toSeconds()));
        }
      }
      for (DatasetState dataset : datasets) {
        if (dataset.expectsRows() && dataset.silence().compareTo(MAX_SILENCE) > 0) {
          warnings.add(
              "Live dataset '%s' has had no row for %d s"
                  .formatted(dataset.name(), dataset.silence().toSeconds()));
        }
      }
      calendarRemainders.forEach((name, remainder) -> {
        if (remainder.isPositive() && remainder.compareTo(MIN_CALENDAR_REMAINDER) < 0) {
          warnings.add(
              "Calendar %s ends in %d days; extend it with `calendar update`"
                  .formatted(name, remainder.toDays()));
        }
      });
      return warnings;
    }
  }

  private final ClusterClients cluster;
  private final CalendarRegistry calendars;
  private final SilenceTracker silences = new SilenceTracker();
  private final LoadingCache<RunId, Set<String>> inputsByRun;
  private final Cache<ContentHash, Boolean> isModelByDatasetId =
      Caffeine.newBuilder().maximumSize(100_000).build();

  LiveMonitor(ClusterClients cluster) {
    this.cluster = cluster;
    calendars = new CalendarRegistry(cluster.catalog(), cluster.calendars());
    inputsByRun =
        Caffeine.newBuilder()
            .maximumSize(100_000)
            .build(
                runId -> Set.copyOf(LiveStreams.listInputNames(cluster.gate().getRunSpec(runId))));
  }

  Observation observeCluster() {
    long now = cluster.getWallNanos();
    List<StreamState> streams = new ArrayList<>();
    Map<String, Boolean> isReadInSession = new HashMap<>();
    for (RunStatus run : listStreams(now)) {
      RunMetadata metadata = RunMetadata.decode(run.metadata());
      Schedule schedule = metadata.createSchedule(calendars::findCalendar);
      long lagNanos =
          run.cursor() > schedule.getLastWindow()
              ? 0
              : Math.max(0, now - schedule.getAsOfTime(run.cursor()));
      streams.add(
          new StreamState(
              run.runId().text(),
              run.owner(),
              metadata.flowName(),
              run.state() == RunState.FAILED,
              Duration.ofNanos(lagNanos)));
      Calendar calendar = schedule.getCalendar();
      boolean isInSession =
          calendar == null
              || (calendar.isInSession(now) && calendar.isInSession(now - MAX_SILENCE.toNanos()));
      inputsByRun
          .get(run.runId())
          .forEach(name -> isReadInSession.merge(name, isInSession, Boolean::logicalOr));
    }
    Map<String, Duration> remainders = new TreeMap<>();
    calendars
        .listCalendars()
        .calendars()
        .forEach(each ->
            remainders.put(each.name(), Duration.between(Times.toInstant(now), each.lastClose())));
    return new Observation(streams, listDatasets(isReadInSession), remainders);
  }

  /** Omits a failed stream once its flow runs again, or after a day. */
  private List<RunStatus> listStreams(long now) {
    List<RunStatus> streams = new ArrayList<>(cluster.gate().listRunningRuns(null));
    streams.removeIf(run -> run.mode() != RunMode.LIVE);
    Set<String> runningNames =
        streams.stream().map(LiveMonitor::getName).collect(Collectors.toSet());
    cluster.gate().listFailedStreams(now - FAILURE_REPORT_DURATION.toNanos()).stream()
        .filter(run -> !runningNames.contains(getName(run)))
        .forEach(streams::add);
    return streams;
  }

  private boolean isModel(DatasetInfo dataset) {
    return isModelByDatasetId.get(
        dataset.datasetId(),
        _ ->
            cluster
                .catalog()
                .call(new CatalogQuery.GetDataset(dataset.name()))
                .schema()
                .equals(ModelDataset.SCHEMA));
  }

  private static String getName(RunStatus run) {
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    return run.owner() + ":" + metadata.flowName() + new TreeMap<>(metadata.params());
  }

  private List<DatasetState> listDatasets(Map<String, Boolean> isReadInSession) {
    List<DatasetState> states = new ArrayList<>();
    for (DatasetSeal seal : cluster.catalog().call(new CatalogQuery.ListSeals())) {
      DatasetInfo dataset = seal.current();
      if (dataset.isLive()) {
        states.add(
            new DatasetState(
                dataset.name(),
                silences.measureSilence(
                    dataset.datasetId(),
                    dataset.statistics().rowCount(),
                    dataset.statistics().maxKnownTime(),
                    dataset.frontier()),
                !seal.isSparse()
                    && !isModel(dataset)
                    && isReadInSession.getOrDefault(dataset.name(), true)));
      }
    }
    return states;
  }
}
