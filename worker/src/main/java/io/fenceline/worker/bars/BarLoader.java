package io.fenceline.worker.bars;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.CoreJobs;
import io.fenceline.worker.task.TaskContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a task's fragment for a prefix of its windows. Thread-safe. */
public final class BarLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarLoader.class);

  /** A stream that is further behind shares its scans among the workers, as a batch run does. */
  private static final int MAX_URGENT_WINDOW_COUNT = 120;

  /** After a shortage of memory, a task assumes this many times the keys, in fewer windows. */
  private static final int REPLAN_FACTOR = 8;

  private static final int MAX_REPLAN_COUNT = 4;

  /** How long a task keeps its evaluator's memory from other requests while it waits for blocks. */
  private static final long IDLE_STATE_TIMEOUT_MILLIS = 1_000;

  /** What to evaluate for the windows up to {@code lastWindow}, and the memory to do it in. */
  public record LoadedBars(Plan plan, BarSource source, long lastWindow, Runnable releaser)
      implements AutoCloseable {
    @Override
    public void close() {
      releaser.run();
    }
  }

  private final BlockService service;
  private final InputServices inputs;
  private final long maxByteCount;
  private final int maxReplanCount;

  /**
   * {@code maxByteCount} limits the bars, and the columns, that each thread of a task holds beyond
   * those that it must have.
   */
  public BarLoader(BlockService service, InputServices inputs, long maxByteCount) {
    this(service, inputs, maxByteCount, MAX_REPLAN_COUNT);
  }

  private BarLoader(
      BlockService service, InputServices inputs, long maxByteCount, int maxReplanCount) {
    this.maxReplanCount = maxReplanCount;
    this.service = service;
    this.inputs = inputs;
    this.maxByteCount = maxByteCount;
  }

  /**
   * Returns a loader that fails at the first shortage of memory, instead of loading small parts.
   */
  public BarLoader withoutReplanning() {
    return new BarLoader(service, inputs, maxByteCount, 0);
  }

  /**
   * Loads from the task's next window to one at or before {@code maxLastWindow}, as the source of
   * {@code evaluator}. A shared column covers more windows and keys than the task needs, so its
   * errors are not the run's: the task then does without it. Nor are those of a joint column.
   */
  public LoadedBars loadBars(TaskContext task, TaskEvaluator evaluator, long maxLastWindow) {
    RunSpec run = task.getRun();
    var sharingKey = new FragmentCache.Key(run.flow(), null);
    if (sharingKey.getChoice().isJoint()) {
      // A block has the work of all its runs, which can outlast the deadline of a retry.
      String reason = "its task is retried";
      if (!task.isRetry()) {
        try {
          return loadWithinMemory(task, evaluator, sharingKey, maxLastWindow);
        } catch (FencelineException e) {
          if (!BlockOwners.isDeterministic(e)) {
            throw e;
          }
          reason = e.getMessage();
        }
      }
      LOGGER.info("Run {} continues without its sweep: {}", run.runId(), reason);
      sharingKey = sharingKey.withKeyCount(sharingKey.getChoice().keyCount());
    }
    if (!run.recompute()) {
      try {
        return loadWithinMemory(task, evaluator, sharingKey, maxLastWindow);
      } catch (FencelineException e) {
        if (!BlockOwners.isDeterministic(e)
            || service.getFragment(sharingKey).columns().isEmpty()) {
          throw e;
        }
        LOGGER.info("Run {} continues without shared columns: {}", run.runId(), e.getMessage());
      }
    }
    return loadWithinMemory(
        task, evaluator, new FragmentCache.Key(run.flow(), run.runId().text()), maxLastWindow);
  }

  /** Returns an evaluator for {@link #loadBars}. */
  public TaskEvaluator openEvaluator(TaskContext task) {
    var owner =
        new CoreJobs.Owner(
            task::getCoreUse,
            future -> awaitBlocks(task, future),
            () -> task.addProgress(1),
            task::isRevoked);
    return new TaskEvaluator(
        task,
        service,
        threadCount -> service.openJobs(owner, choosePriority(task, Long.MAX_VALUE), threadCount));
  }

  /** Loads the bars that the task's whole plan reads for one sealed window, on all workers. */
  public LoadedBars loadLookback(TaskContext task, long window) {
    Plan plan = task.getPlan();
    long asOfTime = plan.getSchedule().getAsOfTime(window);
    var key = new FragmentCache.Key(task.getRun().flow(), null);
    BlockFetcher fetcher =
        openFetcher(task, key, BlockPriority.URGENT, future -> awaitBlocks(task, future));
    try (var _ = Trace.enterPhase(Phase.INPUTS)) {
      BarSource source =
          new FragmentLoader(fetcher, inputs.manifests().getSource(asOfTime), asOfTime)
              .loadPrefix(Fragment.of(plan, 1), window, window, FragmentLoader.Bounds.NONE)
              .source();
      return new LoadedBars(plan, source, window, watchBlocks(task, fetcher));
    } catch (RuntimeException | Error e) {
      fetcher.closeAfterFailure();
      throw e;
    }
  }

  /** Verifies the blocks before each part is staged. Returns what releases them. */
  private static Runnable watchBlocks(TaskContext task, BlockFetcher fetcher) {
    task.getOutput().setInputVerifier(fetcher::verifyBlocks);
    return () -> {
      try (fetcher) {
        task.getOutput().setInputVerifier(() -> {});
      }
    };
  }

  private BlockFetcher openFetcher(
      TaskContext task,
      FragmentCache.Key key,
      BlockPriority priority,
      Consumer<CompletableFuture<?>> waiter) {
    var fetcher =
        new BlockFetcher(
            service,
            key,
            priority,
            MemoryPool.Use.TASK,
            getByteLimit(task),
            waiter,
            task::addProgress);
    fetcher.setTask(task.getSliceCount(), task::isRevoked);
    return fetcher;
  }

  private long getByteLimit(TaskContext task) {
    return maxByteCount * task.getThreadCount();
  }

  private void awaitBlocks(TaskContext task, CompletableFuture<?> future) {
    task.awaitWork(future, service::getProgressCount);
  }

  /** The blocks may be waiting for the memory of {@code evaluator}, which is then discarded. */
  private void awaitBlocks(TaskContext task, TaskEvaluator evaluator, CompletableFuture<?> future) {
    while (evaluator.holdsMemory() && !future.isDone()) {
      awaitBlocks(
          task,
          future
              .thenApply(_ -> true)
              .completeOnTimeout(false, IDLE_STATE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
      if (!future.isDone() && service.getMemoryPool().isBlocked()) {
        evaluator.close();
      }
    }
    awaitBlocks(task, future);
  }

  /**
   * The gateway's key count is an estimate. If an evaluator does not fit, a higher one cuts the
   * flow into smaller parts, and fewer windows have fewer keys.
   */
  private LoadedBars loadWithinMemory(
      TaskContext task, TaskEvaluator evaluator, FragmentCache.Key firstKey, long maxLastWindow) {
    long firstWindow = task.getOutput().getNextWindow();
    long lastWindow = maxLastWindow;
    FragmentCache.Key key = firstKey;
    for (int replanCount = 0; ; replanCount++) {
      BlockFetcher fetcher =
          openFetcher(
              task,
              key,
              choosePriority(task, maxLastWindow - firstWindow),
              future -> awaitBlocks(task, evaluator, future));
      long keyCount = REPLAN_FACTOR * key.getChoice().keyCount();
      try (var _ = Trace.enterPhase(Phase.INPUTS)) {
        // Buckets are the only way in which a task with one thread can use several cores.
        Optional<Fragment> unsplit =
            replanCount == 0
                    && evaluator.allowsStages()
                    && task.getRun().flow().cost().allowsThreads()
                ? service.findUnsplitFragment(key, lastWindow + 1 - firstWindow)
                : Optional.empty();
        Fragment fragment = unsplit.orElse(service.getFragment(key));
        Plan plan = fragment.plan();
        if (task.getThreadCount() == 1 && continuesCheaply(fragment)) {
          fetcher.overlapLoads();
        }
        long minWindowCount = unsplit.isEmpty() ? 1 : StagedFragments.countMinPrefixWindows(plan);
        FragmentLoader.LoadedSource loaded =
            loadFragment(task, fragment, fetcher, firstWindow + minWindowCount - 1, lastWindow);
        keyCount = Math.max(keyCount, Long.highestOneBit(2L * loaded.source().getKeyCount()));
        evaluator.setSource(
            fragment, loaded.source(), new WindowRange(firstWindow, loaded.lastWindow() + 1));
        return new LoadedBars(
            plan, loaded.source(), loaded.lastWindow(), watchBlocks(task, fetcher));
      } catch (RuntimeException | Error e) {
        fetcher.closeAfterFailure();
        if (replanCount == maxReplanCount || !isShortage(e)) {
          throw e;
        }
        LOGGER.info("Run {} is planned again: {}", task.getRun().runId(), e.getMessage());
      }
      key = key.withKeyCount(Math.min(keyCount, BarBlock.MAX_KEY_COUNT));
      lastWindow =
          replanCount == 0 ? lastWindow : firstWindow + (lastWindow - firstWindow) / REPLAN_FACTOR;
    }
  }

  /** A mask or a stage would compute its lookback again for each prefix. */
  private static boolean continuesCheaply(Fragment fragment) {
    return fragment.columns().isEmpty()
        && !StagedPlan.of(fragment, fragment.keyCount()).hasStages();
  }

  public static boolean isShortage(Throwable failure) {
    ErrorCode code = FencelineException.from(failure).getErrorCode();
    return code == ErrorCode.LIMIT_EXCEEDED || code == ErrorCode.OVERLOADED;
  }

  private FragmentLoader.LoadedSource loadFragment(
      TaskContext task,
      Fragment fragment,
      BlockFetcher fetcher,
      long minLastWindow,
      long maxLastWindow) {
    Plan plan = fragment.plan();
    Schedule schedule = plan.getSchedule();
    long firstWindow = task.getOutput().getNextWindow();
    long asOfTime = schedule.getAsOfTime(maxLastWindow);
    WindowRange runWindows =
        task.getRun().isStream()
            ? new WindowRange(firstWindow, maxLastWindow + 1)
            : task.getRun().windows();
    // A task with states can begin at a checkpoint before its run.
    var bounds =
        new FragmentLoader.Bounds(
            schedule.getLastBarOfWindow(Math.min(firstWindow, runWindows.start())),
            schedule.getLastBarOfWindow(runWindows.end() - 1));
    return new FragmentLoader(
            fetcher,
            inputs.getSegments(task.getRun(), task.getPlan(), runWindows, asOfTime),
            inputs.manifests().getFrontier(plan, asOfTime))
        .loadPrefix(
            fragment,
            firstWindow,
            minLastWindow,
            Math.min(
                maxLastWindow, firstWindow + fragment.countWindowsWithin(getByteLimit(task)) - 1),
            bounds);
  }

  private static BlockPriority choosePriority(TaskContext task, long windowCount) {
    if (task.getRun().mode() == RunMode.LIVE && windowCount < MAX_URGENT_WINDOW_COUNT) {
      return BlockPriority.LOCAL;
    }
    // The scheduler ranks a sweep by the runs that have arrived, but the first starts a whole
    // group.
    ColumnChoice columns = task.getRun().flow().columns();
    long jointNanos = columns == null ? 0 : columns.jointWorkNanos();
    if (task.isLong() || jointNanos > RunSpec.MAX_SHORT_RUN_NANOS) {
      boolean isMedium =
          (task.isMedium() || !task.isLong()) && jointNanos <= RunSpec.MAX_MEDIUM_RUN_NANOS;
      BlockPriority priority = isMedium ? BlockPriority.MEDIUM : BlockPriority.LONG;
      return task.isRecovering() ? BlockPriority.LONG_RETRY : priority;
    }
    return task.isRecovering() ? BlockPriority.URGENT : BlockPriority.BATCH;
  }
}
