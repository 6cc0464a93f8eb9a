package io.fenceline.gateway.runs;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.SingularRegressions;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.InputReads;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one run's windows. It refuses defaults that would publish nothing or the wrong range,
 * and collects notes on what the run leaves out. Records that arrive later do not stop a definition
 * that has published windows from being recomputed and continued. Not thread-safe.
 */
public final class InputChecker {
  /** With fewer daily windows, a sample could cover only days without records. */
  private static final int MIN_COMPARED_WINDOW_COUNT = 7;

  private final BoundFlow flow;
  private final InputTimes inputTimes;
  private final Schedule schedule;
  private final List<DatasetInfo> inputs;
  private final InputReads reads;
  private final DelayChecker delays;
  private final RangeChecker ranges;
  private final PublishedWindows published;
  private final Set<String> notes = new LinkedHashSet<>();
  private @Nullable Long startTime;

  public InputChecker(BoundFlow flow, InputTimes inputTimes, FlowClient flows) {
    this.flow = flow;
    this.inputTimes = inputTimes;
    schedule = flow.plan().getSchedule();
    inputs = flow.listInputDatasets();
    reads = new InputReads(flow);
    delays = new DelayChecker(flow, reads, inputTimes);
    ranges = new RangeChecker(flow, reads, inputTimes);
    published = new PublishedWindows(flows, flow.plan().getFlowId());
  }

  List<String> getNotes() {
    return List.copyOf(notes);
  }

  /** Returns the time after which the resolved windows of a live or on-seal run end. */
  @Nullable Long getStartTime() {
    return startTime;
  }

  /** Refuses a lag that can look ahead, until the flow says which value it means. */
  public void checkLookAhead(boolean isRecompute) {
    runWaivableCheck(
        () -> LookAheadChecker.checkLateInputs(flow, inputTimes),
        () -> isRecompute ? hasPublished() : hasPublishedFromFeed());
    flow.restatedLags().checkBacktestLag();
    flow.restatedLags().describeNotedLag().ifPresent(notes::add);
  }

  /** Notes the expressions that can have no value. */
  void noteNullExpressions(boolean readsOneSnapshot) {
    notes.addAll(SingularRegressions.describeRegressions(flow.plan()));
    runCheck(() ->
        notes.addAll(new KeyChecker(flow, inputTimes, readsOneSnapshot).describeMissingKeys()));
  }

  void checkAdjustments(SplitDirections directions) {
    runWaivableCheck(() -> notes.addAll(directions.checkAdjustments(flow)), this::hasPublished);
  }

  /**
   * Notes each model whose known time a user has stated, if the run has windows before {@code now}.
   * Its file does not say what it was trained on.
   */
  void noteStatedModels(WindowRange windows, long now, Predicate<String> hasImportedFiles) {
    if (windows.start() > schedule.getLastWindow()
        || schedule.getAsOfTime(windows.start()) >= now) {
      return;
    }
    for (DatasetInfo source : flow.sources()) {
      if (source.schema().equals(ModelDataset.SCHEMA)
          && source.statistics().rowCount() > 0
          && (!source.isLive() || hasImportedFiles.test(source.name()))) {
        notes.add(
            "Model '%s' has a version whose known time was stated, which the cluster cannot check. The run looks ahead if it was trained on later data; a training set's receipt gives the right time"
                .formatted(source.name()));
      }
    }
  }

  /** {@code isPaced} tells whether a dataset's producers are advised to pace their batches. */
  WindowRange resolveLiveWindows(
      @Nullable Instant requestedFrom, long now, Predicate<String> isPaced) {
    Instant from =
        limitToStart(
            requireNonNullElse(requestedFrom, WindowResolver.findLiveStart(schedule, now)));
    WindowRange windows = WindowResolver.resolveLiveWindows(schedule, from, now);
    startTime = Arguments.toNanos(from, now);
    runWaivableCheck(() -> delays.checkStreamDelay(isPaced), this::hasPublished);
    ModelRangeChecker.checkWindows(flow, windows);
    noteHindsight(windows);
    return windows;
  }

  WindowRange resolveSealedWindows(
      SealedInputs sealed, @Nullable Instant requestedFrom, @Nullable Instant to) {
    Instant from = limitToStart(requestedFrom);
    Arguments.checkArgument(
        to == null || to.isAfter(requireNonNullElse(limitToStart(null), Instant.MIN)),
        "to=%s is not after the flow's start".formatted(to));
    WindowRange windows = checkSealedWindows(sealed, from, to);
    if (windows.isEmpty()
        && schedule.getCalendar() != null
        && flow.getFrontier() != DatasetInfo.NO_FRONTIER) {
      schedule.requireCovered(
          "the inputs' frontier",
          Math.min(flow.getFrontier(), schedule.getWindowEnd(schedule.getFirstWindow())));
    }
    WindowResolver.checkSealedWindows(windows, inputs, from, to);
    return windows;
  }

  /** An on-seal run can start before any of its windows is sealed. */
  WindowRange resolveOnSealWindows(SealedInputs sealed, @Nullable Instant requestedFrom) {
    Instant from = limitToStart(requestedFrom);
    if (from == null || Times.toNanos(from) <= flow.getFrontier()) {
      checkSealedWindows(sealed, from, null);
    } else {
      schedule.requireCovered("from", Times.toNanos(from));
      runWaivableCheck(delays::checkDefaultDelay, this::hasPublished);
    }
    Arguments.checkArgument(
        from != null || !reads.listRangeDatasets().isEmpty(),
        "The inputs have no sealed records from which the run could start; pass --from");
    startTime = Arguments.toNanos(from, WindowResolver.findStartTime(reads.listRangeDatasets()));
    var windows =
        WindowRange.startingAt(
            from == null
                ? WindowResolver.findFirstWindow(schedule, reads.listRangeDatasets())
                : WindowResolver.selectWindows(schedule, from, null).start());
    if (windows.start() <= schedule.getLastWindow()) {
      ModelRangeChecker.checkWindows(flow, windows);
      noteHindsight(windows);
    }
    return windows;
  }

  /** The windows of a flow with states begin at its start, which is also the default. */
  private @Nullable Instant limitToStart(@Nullable Instant from) {
    if (!flow.plan().hasStates()) {
      return from;
    }
    Instant start = Times.toInstant(flow.plan().getStartTime().orElseThrow());
    return from == null || from.isBefore(start) ? start : from;
  }

  private WindowRange checkSealedWindows(
      SealedInputs sealed, @Nullable Instant from, @Nullable Instant to) {
    checkGenerations(sealed, to).ifPresent(notes::add);
    WindowRange windows =
        WindowResolver.resolveSealedWindows(schedule, inputs, reads.listRangeDatasets(), from, to);
    runWaivableCheck(delays::checkDefaultDelay, this::hasPublished);
    if (to == null) {
      for (BoundFlow upstream : flow.upstreams()) {
        var checker = new RangeChecker(upstream, new InputReads(upstream), inputTimes);
        runCheck(() -> checker.checkDefaultEnd(from, sealed.listSparseNames()));
      }
      runCheck(() -> ranges.checkDefaultEnd(from, sealed.listSparseNames()));
      ranges.describeSparseEnd(sealed.listSparseNames()).ifPresent(notes::add);
      notes.addAll(ranges.describeRecordsAfterCalendar());
    }
    if (from == null) {
      runCheck(() -> ranges.checkDefaultStart(windows).ifPresent(notes::add));
      notes.addAll(ranges.describeRecordsBeforeCalendar());
    }
    WindowResolver.checkWindowCount(windows.getWindowCount());
    if (!windows.isEmpty()) {
      runCheck(() -> checkRangeDelay(windows));
      runCheck(() -> notes.addAll(delays.describeLateBars(windows)));
      ModelRangeChecker.checkWindows(flow, windows);
      noteHindsight(windows);
    }
    notes.addAll(sealed.describeUnsealedRows(flow.sources(), to == null));
    return windows;
  }

  /**
   * Of a definition with published windows, it refuses only a range of new windows that would lose
   * imported records which the last published ones had.
   */
  private void checkRangeDelay(WindowRange windows) {
    Optional<String> problem = delays.describeRangeDelay(windows);
    if (problem.isEmpty()) {
      return;
    }
    WindowRange lastRange =
        published
            .findLastRange()
            .orElseThrow(() -> new FencelineException(ErrorCode.INVALID_ARGUMENT, problem.get()));
    long comparedCount = Math.max(MIN_COMPARED_WINDOW_COUNT, windows.getWindowCount());
    WindowRange compared =
        lastRange.intersect(WindowRange.startingAt(lastRange.end() - comparedCount));
    if (!published.containsAny(windows)
        && !hasPublishedFromFeed()
        && delays.describeRangeDelay(compared).isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s. To continue the flow as it is, include a published window in the run's range, such as the one that ends at %s"
              .formatted(problem.get(), Times.format(schedule.getWindowEnd(lastRange.end() - 1))));
    }
    notes.add(problem.get());
  }

  private boolean hasPublished() {
    return published.containsAny(WindowRange.ALL);
  }

  /** A feed can lag at any time, and a running stream publishes regardless. */
  private boolean hasPublishedFromFeed() {
    return flow.sources().stream().anyMatch(DatasetInfo::isLive) && hasPublished();
  }

  private void noteHindsight(WindowRange windows) {
    flow.definition()
        .datasets()
        .forEach((name, binding) -> {
          UpstreamBinding upstream = binding.upstream();
          if (upstream != null
              && upstream.aliasSetTime() != null
              && schedule.getAsOfTime(windows.start()) < upstream.aliasSetTime()) {
            notes.add(
                "'%s' names %s only from %s; for the run's windows before then, this is hindsight"
                    .formatted(name, upstream.reference(), Times.format(upstream.aliasSetTime())));
          }
        });
  }

  /** Refuses a run beyond the end of a generation that an upstream flow reads, if it has ended. */
  private Optional<String> checkGenerations(SealedInputs sealed, @Nullable Instant to) {
    Optional<String> problem = Optional.empty();
    for (DatasetInfo source : flow.sources()) {
      DatasetInfo newest = sealed.getDataset(source.name());
      if (newest.generation() < source.generation()) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "An input flow reads a later generation of dataset '%s' than the snapshot holds; choose a later snapshot, or seal one"
                .formatted(source.name()));
      }
      if (newest.generation() > source.generation()) {
        problem = Optional.of(describeSuperseded(source));
        long lastWindow = schedule.findLastSealedWindow(flow.getFrontier());
        if (to == null
            ? newest.frontier() > source.frontier()
            : schedule.findWindowAtOrBefore(Times.toNanos(to)) > lastWindow) {
          throw new FencelineException(ErrorCode.BEYOND_FRONTIER, problem.get());
        }
      }
    }
    return problem;
  }

  static String describeSuperseded(DatasetInfo source) {
    return "An input flow reads a generation of dataset '%s' that a backfill, revert or restore has superseded, and that ends at %s. Run the upstream flows again and read their new versions, or end the run with --to"
        .formatted(source.name(), Times.format(source.frontier()));
  }

  /** Turns a refusal into a note if {@code isWaived}, which is evaluated only after a refusal. */
  private void runWaivableCheck(Runnable check, BooleanSupplier isWaived) {
    try {
      runCheck(check);
    } catch (FencelineException e) {
      boolean isRefusal =
          e.getErrorCode() == ErrorCode.INVALID_ARGUMENT
              || e.getErrorCode() == ErrorCode.COMPILE_ERROR;
      if (!isRefusal || !isWaived.getAsBoolean()) {
        throw e;
      }
      notes.add(e.getMessage());
    }
  }

  /** A segment that no store can serve must not stop a run that may not need it. */
  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob() && e.getErrorCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      notes.add("The delay and the range were not checked against the records: " + e.getMessage());
    }
  }
}
