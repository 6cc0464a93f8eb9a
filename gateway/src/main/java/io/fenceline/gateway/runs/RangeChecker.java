package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.InputReads;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that the default start and end of a run fit its inputs' records. */
final class RangeChecker {
  private static final long MIN_NOTED_WINDOW_COUNT = 1_000;
  private static final double NOTED_EMPTY_FRACTION = 0.9;
  private static final long MAX_MOSTLY_EMPTY_WINDOW_COUNT = 100_000;
  private static final double REFUSED_EMPTY_FRACTION = 0.99;

  private final BoundFlow flow;
  private final Schedule schedule;
  private final List<DatasetInfo> rangeDatasets;
  private final List<DatasetInfo> lookupDatasets;
  private final InputTimes inputTimes;

  RangeChecker(BoundFlow flow, InputReads reads, InputTimes inputTimes) {
    this.flow = flow;
    this.inputTimes = inputTimes;
    schedule = flow.plan().getSchedule();
    rangeDatasets = reads.listRangeDatasets();
    lookupDatasets = reads.listLookupDatasets();
  }

  /** Refuses a default end that drops more than one window with records of a dense input. */
  void checkDefaultEnd(@Nullable Instant from, Set<String> sparseNames) {
    WindowRange requested = WindowResolver.selectWindows(schedule, from, null);
    DatasetInfo limiting = WindowResolver.findLimitingInput(flow.listInputDatasets());
    long end = Math.max(requested.start(), schedule.findLastSealedWindow(limiting.frontier()) + 1);
    // A lookup table, such as sectors, may run ahead, unless it is larger than the limiting input.
    Stream<DatasetInfo> denseLookups =
        lookupDatasets.stream()
            .filter(each -> each.statistics().rowCount() > limiting.statistics().rowCount());
    for (DatasetInfo other : Stream.concat(rangeDatasets.stream(), denseLookups).toList()) {
      if (!sparseNames.contains(other.name())
          && hasTwoWindowsFrom(other, end)
          && (!(isFlow(limiting) || isFlow(other)) || hasStaleSource())) {
        throw new FencelineException(
            ErrorCode.BEYOND_FRONTIER,
            "Input '%s' %s, which cuts the run short: '%s' has records up to %s. If '%s' is complete up to then, import it with --sparse and seal the inputs together without other datasets, or seal it with a later --frontier. Otherwise end the run with --to"
                .formatted(
                    limiting.name(),
                    WindowResolver.describeFrontier(limiting),
                    other.name(),
                    Times.format(other.statistics().maxEventTime()),
                    limiting.name()));
      }
    }
  }

  /** Describes the window that a default end drops, because a sparse input is sealed less far. */
  Optional<String> describeSparseEnd(Set<String> sparseNames) {
    DatasetInfo limiting = WindowResolver.findLimitingInput(flow.listInputDatasets());
    long lastWindow = schedule.findLastSealedWindow(limiting.frontier());
    return listStoredRangeDatasets().stream()
        .filter(
            other -> sparseNames.contains(limiting.name()) && !sparseNames.contains(other.name()))
        .filter(other -> schedule.findLastSealedWindow(other.frontier()) > lastWindow)
        .findFirst()
        .map(other ->
            "The sparse input '%s' %s, so the run lacks the newest window of '%s'. If it is complete up to then, seal the inputs together without other datasets"
                .formatted(
                    limiting.name(), WindowResolver.describeFrontier(limiting), other.name()));
  }

  /** Flows over equally sealed datasets end apart only by their windows and delays. */
  private boolean hasStaleSource() {
    return flow.sources().stream().mapToLong(DatasetInfo::frontier).distinct().count() > 1;
  }

  /** Describes the inputs' records that precede the calendar, and so are in no bar. */
  List<String> describeRecordsBeforeCalendar() {
    if (schedule.getCalendar() == null) {
      return List.of();
    }
    long calendarStart = schedule.getBarStart(schedule.getFirstBar());
    return rangeDatasets.stream()
        .filter(dataset -> dataset.statistics().minEventTime() <= calendarStart)
        .map(dataset ->
            "Input '%s' has records from %s, before the first bar of calendar %s, which ends at %s. They are in no bar; 'fenceline calendar add' adds a calendar that covers them"
                .formatted(
                    dataset.name(),
                    Times.format(dataset.statistics().minEventTime()),
                    flow.getCalendarName(),
                    Times.format(schedule.getBarEnd(schedule.getFirstBar()))))
        .toList();
  }

  /** Describes the records that a default end leaves out, because a calendar ends before them. */
  List<String> describeRecordsAfterCalendar() {
    long lastClose = flow.plan().findLastClose();
    return listStoredRangeDatasets().stream()
        .filter(dataset ->
            dataset.statistics().maxEventTime() > lastClose && dataset.frontier() > lastClose)
        .map(dataset ->
            "Input '%s' has records up to %s, but the run's calendar ends at %s. 'fenceline calendar update' extends it"
                .formatted(
                    dataset.name(),
                    Times.format(dataset.statistics().maxEventTime()),
                    Times.format(lastClose)))
        .toList();
  }

  /** Describes a default start that a few stray records set, or refuses it if the run is long. */
  Optional<String> checkDefaultStart(WindowRange windows) {
    long windowCount = windows.end() - windows.start();
    List<DatasetInfo> startDatasets = listStoredRangeDatasets();
    if (windowCount < MIN_NOTED_WINDOW_COUNT
        || startDatasets.isEmpty()
        || startDatasets.stream()
            .map(inputTimes::getEarliestEventTimeBound)
            .anyMatch(time -> getFractionBefore(windows, time) < NOTED_EMPTY_FRACTION)) {
      return Optional.empty();
    }
    long rowCount = startDatasets.stream().mapToLong(each -> each.statistics().rowCount()).sum();
    List<Long> times =
        startDatasets.stream()
            .flatMap(dataset -> inputTimes.getEarliestEventTimes(dataset).stream())
            .sorted()
            .limit(Math.min(SegmentTimes.EARLIEST_ROW_COUNT, (rowCount + 1) / 2))
            .toList();
    boolean isRefused =
        windowCount > MAX_MOSTLY_EMPTY_WINDOW_COUNT
            && getFractionBefore(windows, times.getLast()) >= REFUSED_EMPTY_FRACTION;
    double threshold = isRefused ? REFUSED_EMPTY_FRACTION : NOTED_EMPTY_FRACTION;
    for (int strayCount = 1; strayCount < times.size(); strayCount++) {
      long time = times.get(strayCount);
      if (getFractionBefore(windows, time) >= threshold) {
        long lastEmptyWindow = Math.min(findWindow(time), windows.end()) - 1;
        String message =
            "%d of the run's %d windows precede all but %d of its input rows, the first of which is at %s. Start after them with --from %s"
                .formatted(
                    lastEmptyWindow + 1 - windows.start(),
                    windowCount,
                    strayCount,
                    Times.format(times.getFirst()),
                    Times.format(schedule.getWindowEnd(lastEmptyWindow)));
        if (isRefused) {
          throw new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
        }
        return Optional.of(message);
      }
    }
    return Optional.empty();
  }

  /** Lists the stored datasets that set the default range, directly or through other flows. */
  private List<DatasetInfo> listStoredRangeDatasets() {
    Stream<DatasetInfo> upstreamDatasets =
        rangeDatasets.stream().anyMatch(RangeChecker::isFlow)
            ? flow.upstreams().stream()
                .flatMap(upstream -> new InputReads(upstream).listRangeDatasets().stream())
            : Stream.empty();
    return Stream.concat(rangeDatasets.stream(), upstreamDatasets)
        .filter(dataset -> !isFlow(dataset))
        .distinct()
        .toList();
  }

  private static boolean isFlow(DatasetInfo dataset) {
    return dataset.generation() == BoundFlow.FLOW_GENERATION;
  }

  private double getFractionBefore(WindowRange windows, long eventTime) {
    return (double) (findWindow(eventTime) - windows.start()) / (windows.end() - windows.start());
  }

  private long findWindow(long eventTime) {
    return WindowResolver.findWindowOf(schedule, eventTime);
  }

  /** Returns whether two windows from {@code start} to its own frontier have its records. */
  private boolean hasTwoWindowsFrom(DatasetInfo dataset, long start) {
    long first = Math.max(start, findWindow(dataset.statistics().minEventTime()));
    long last =
        Math.min(
            schedule.findLastSealedWindow(dataset.frontier()),
            findWindow(dataset.statistics().maxEventTime()));
    if (last <= first) {
      return false;
    }
    if (isFlow(dataset)) {
      return true;
    }
    NavigableMap<Long, Long> knownTimes = inputTimes.getTimes(dataset).firstKnownTimes();
    if (knownTimes == null) {
      return true;
    }
    Long lastTime = knownTimes.floorKey(schedule.getWindowEnd(last));
    if (lastTime == null || findWindow(lastTime) <= first) {
      return false;
    }
    Long previousTime = knownTimes.floorKey(schedule.getWindowEnd(findWindow(lastTime) - 1));
    return previousTime != null && findWindow(previousTime) >= first;
  }
}
