package io.fenceline.worker.driver;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.live.InputObservation;
import io.fenceline.worker.live.LiveInputs;
import io.fenceline.worker.live.StepSubscription;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a live stream on the steps of the feed's partitions. They also provide a short lookback. A
 * long one, and the windows of a stream that is far behind, come from another {@link BarSupply}.
 */
public record LiveDriver(LiveInputs liveInputs, BatchDriver batchDriver, ReplayDriver replayDriver)
    implements Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveDriver.class);

  /** Streams that join together read one manifest. */
  private static final Duration MAX_MANIFEST_AGE = Duration.ofSeconds(1);

  private static final long RETRY_NANOS = 200 * Times.MILLISECOND;

  /** A stream that is further behind catches up before it subscribes. */
  private static final int MAX_JOIN_LAG_BARS = 256;

  /** The blocks of {@link BarSupply#BLOCKS_OR_REPLAY} do not fit the workers' memory. */
  private static final class BlockShortageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BlockShortageException(FencelineException cause) {
      super(cause.getMessage(), cause);
    }
  }

  @Override
  public void computeWindows(TaskContext task) {
    boolean isShared = true;
    boolean isRefused = false;
    boolean hasBlockShortage = false;
    while (!task.getOutput().isComplete()) {
      long firstWindow = task.getOutput().getNextWindow();
      try {
        followFeed(task, isShared, isRefused, hasBlockShortage);
      } catch (StepSubscription.StepsUnavailableException e) {
        LOGGER.info(
            "Run {} catches up from the recording: {}", task.getRun().runId(), e.getMessage());
        if (isRefused && task.getOutput().getNextWindow() == firstWindow) {
          task.sleepUntil(System.nanoTime() + RETRY_NANOS);
        }
        isRefused = true;
      } catch (BlockShortageException e) {
        // Each further scan would take seconds to fail, in which the hosts drop the next steps.
        LOGGER.info("Run {} folds its own bars: {}", task.getRun().runId(), e.getMessage());
        hasBlockShortage = true;
      } catch (StepSubscription.SeriesFailure failure) {
        // A shared series covers other streams' keys and aggregates, so its errors are not the
        // run's.
        LOGGER.info("Run {} continues alone: {}", task.getRun().runId(), failure.getMessage());
        isShared = false;
      } catch (FencelineException e) {
        // A host may have seen an imported dataset between two of its streams.
        if (e.getErrorCode() != ErrorCode.DATASET_NOT_LIVE
            || !liveInputs
                .getManifests(task.getPlan(), getScheduledWindow(task), Duration.ZERO)
                .stream()
                .allMatch(manifest -> manifest.dataset().isLive())) {
          task.getOutput().commitWindows();
          throw e;
        }
        task.sleepUntil(System.nanoTime() + RETRY_NANOS);
      }
      task.releaseState();
    }
  }

  private void followFeed(
      TaskContext task, boolean isShared, boolean isRefused, boolean hasBlockShortage) {
    BarSupply supply = catchUp(task, isRefused, hasBlockShortage);
    if (task.getOutput().isComplete()) {
      return;
    }
    List<Manifest> manifests =
        liveInputs.getManifests(task.getPlan(), getScheduledWindow(task), MAX_MANIFEST_AGE);
    try (StepSubscription subscription =
        liveInputs.subscribe(task, isShared, supply == BarSupply.PARTITIONS, manifests)) {
      if (supply == BarSupply.PARTITIONS) {
        if (task.isStandby() && task.getRun().flow().cost().hasSmallState()) {
          awaitPromotion(task, subscription);
          if (subscription.countStepsAfter(getNextWindowBar(task)) > MAX_JOIN_LAG_BARS
              || task.getOutput().isComplete()) {
            return;
          }
        }
        followPartitions(task, subscription);
      } else {
        followAfterHistory(task, subscription, supply);
      }
    }
  }

  /** Computes windows until the stream is near the frontier, and returns its lookback's supply. */
  private BarSupply catchUp(TaskContext task, boolean isRefused, boolean hasBlockShortage) {
    Plan plan = task.getPlan();
    Schedule schedule = plan.getSchedule();
    TaskOutput output = task.getOutput();
    for (Duration maxAge = MAX_MANIFEST_AGE; !output.isComplete(); maxAge = Duration.ZERO) {
      checkCalendar(task);
      List<Manifest> manifests = liveInputs.getManifests(plan, getScheduledWindow(task), maxAge);
      // The producers that are silent now say nothing about the past.
      output.setLiveInputs(LiveInputs.describeInputs(manifests).withUnknownSilence());
      long nextWindow = output.getNextWindow();
      long lastWindow =
          Math.min(
              output.getLastWindow(),
              schedule.findLastSealedWindow(LiveInputs.findFrontier(manifests)));
      BarSupply supply = BarSupply.chooseSupply(plan, nextWindow, manifests, isRefused);
      if (hasBlockShortage && supply == BarSupply.BLOCKS_OR_REPLAY) {
        supply = BarSupply.REPLAY;
      }
      if (lastWindow <= nextWindow
          || schedule.getLastBarOfWindow(lastWindow) - schedule.getLastBarOfWindow(nextWindow)
              <= Math.max(
                  MAX_JOIN_LAG_BARS, supply == BarSupply.PARTITIONS ? plan.getLookbackBars() : 0)) {
        return supply;
      }
      computeWindowsThrough(task, lastWindow, supply);
    }
    return BarSupply.PARTITIONS;
  }

  private void computeWindowsThrough(TaskContext task, long lastWindow, BarSupply supply) {
    callWithSupply(
        supply,
        usesReplay -> {
          if (usesReplay) {
            replayDriver.computeWindowsThrough(task, lastWindow);
          } else if (supply == BarSupply.BLOCKS_OR_REPLAY) {
            // Parts of a few windows each can be slower than the feed.
            new BatchDriver(batchDriver.barLoader().withoutReplanning())
                .computeWindowsThrough(task, lastWindow);
          } else {
            batchDriver.computeWindowsThrough(task, lastWindow);
          }
          return true;
        });
    task.getOutput().commitWindows();
  }

  private BarLoader.LoadedBars loadLookback(TaskContext task, long window, BarSupply supply) {
    return callWithSupply(
        supply,
        usesReplay ->
            usesReplay
                ? replayDriver.loadLookback(task, window)
                : batchDriver.barLoader().loadLookback(task, window));
  }

  /** {@code reader} gets whether to replay the recording instead of reading blocks. */
  private static <T> T callWithSupply(BarSupply supply, Function<Boolean, T> reader) {
    try {
      return reader.apply(supply == BarSupply.REPLAY);
    } catch (FencelineException e) {
      if (supply != BarSupply.BLOCKS_OR_REPLAY || !BarLoader.isShortage(e)) {
        throw e;
      }
      throw new BlockShortageException(e);
    }
  }

  /** The mirror keeps the lookback, from which a small state is rebuilt in milliseconds. */
  private static void awaitPromotion(TaskContext task, StepSubscription subscription) {
    try {
      subscription.fetchLookback();
    } catch (StepSubscription.StepsUnavailableException e) {
      LOGGER.info(
          "The standby of run {} keeps no lookback: {}", task.getRun().runId(), e.getMessage());
    }
    task.idleUntilPromotion();
  }

  private static long getScheduledWindow(TaskContext task) {
    return Math.min(task.getOutput().getNextWindow(), task.getPlan().getSchedule().getLastWindow());
  }

  private static long getNextWindowBar(TaskContext task) {
    return task.getPlan().getSchedule().getLastBarOfWindow(task.getOutput().getNextWindow());
  }

  private void followPartitions(TaskContext task, StepSubscription subscription) {
    Plan plan = task.getPlan();
    long window = chooseFirstWindow(task, subscription);
    long windowBar = plan.getSchedule().getLastBarOfWindow(window);
    var source = new LiveBarSource(plan);
    try (var evaluator =
        new StepEvaluator(
            plan,
            source,
            task.getStates(),
            windowBar - plan.getLookbackBars(),
            (step, bar) -> subscription.addStep(source, step, bar, true))) {
      checkCalendar(task);
      subscription.awaitLookback(windowBar);
      WindowResult result =
          liveInputs.callWithBuildPermit(
              () -> evaluator.evaluateWindow(window, task::reserveState));
      if (window == task.getOutput().getNextWindow()) {
        task.getOutput().appendWindow(result);
      }
      followSteps(task, evaluator);
    }
  }

  /**
   * A stream that has moved here builds its state on its last published window if the next one is
   * not due yet, so that the lookback does not delay that one.
   */
  private static long chooseFirstWindow(TaskContext task, StepSubscription subscription) {
    long window = task.getOutput().getNextWindow();
    long previousBar = getNextWindowBar(task) - 1;
    return window > task.getRun().windows().start()
            && !task.getPlan().hasStates()
            && task.getPlan().getSchedule().getLastBarOfWindow(window - 1) == previousBar
            && subscription.countStepsAfter(previousBar) <= 0
        ? window - 1
        : window;
  }

  /**
   * Warms up on the first window after which the partitions lack no step. That is usually the one
   * before the stream's first, which is then not delayed.
   */
  private void followAfterHistory(
      TaskContext task, StepSubscription subscription, BarSupply supply) {
    Plan plan = task.getPlan();
    Schedule schedule = plan.getSchedule();
    TaskOutput output = task.getOutput();
    long lastMissedBar = Series.of(plan, 0, false).findNextStep(subscription.awaitCoverage()) - 1;
    long window = Math.max(schedule.getFirstWindow(), output.getNextWindow() - 1);
    while (window < schedule.getLastWindow()
        && schedule.getLastBarOfWindow(window) < lastMissedBar) {
      window++;
    }
    window = Math.min(window, output.getLastWindow());
    task.setAwaitedWindow(window);
    subscription.awaitTime(schedule.getAsOfTime(window));
    List<Manifest> manifests = liveInputs.getManifests(plan, window, Duration.ZERO);
    var observation = InputObservation.of(manifests);
    if (window > output.getNextWindow()) {
      output.setLiveInputs(observation.getStateAt(schedule.getAsOfTime(output.getNextWindow())));
      computeWindowsThrough(task, window - 1, supply);
    }
    output.setLiveInputs(observation.getStateAt(schedule.getAsOfTime(window)));
    StepEvaluator evaluator;
    try (BarLoader.LoadedBars history = loadLookback(task, window, supply)) {
      long windowBar = schedule.getLastBarOfWindow(window);
      var source = new LiveBarSource(plan, history.source(), windowBar);
      evaluator =
          new StepEvaluator(
              plan,
              source,
              task.getStates(),
              windowBar + 1,
              (step, bar) -> subscription.addStep(source, step, bar, false));
      WindowResult result = evaluator.evaluateWindow(window, task::reserveState);
      if (window == output.getNextWindow()) {
        output.appendWindow(result);
      }
    }
    try (evaluator) {
      followSteps(task, evaluator);
    }
  }

  private static void followSteps(TaskContext task, StepEvaluator evaluator) {
    TaskOutput output = task.getOutput();
    while (!output.isComplete()) {
      checkCalendar(task);
      output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
    }
  }

  static void checkCalendar(TaskContext task) {
    task.pollCalendars();
    Plan plan = task.getPlan();
    TaskOutput output = task.getOutput();
    if (output.getNextNewWindow() <= plan.getSchedule().getLastWindow()) {
      if (!plan.hasUpstream()
          || plan.getSchedule().getWindowEnd(output.getNextWindow()) <= plan.findLastClose()) {
        return;
      }
      if (task.getRun().mode() == RunMode.LIVE) {
        // An extension ends this wait with a CalendarChangedException.
        task.idleUntilTime(plan.findLastClose());
      }
    }
    output.commitWindows();
    task.requireCurrentCalendars();
    throw new FencelineException(
        ErrorCode.OUTSIDE_CALENDAR,
        "The stream has passed the last session of its calendar or of an input flow's. Extend that with 'fenceline calendar update', then use 'fenceline runs retry'");
  }
}
