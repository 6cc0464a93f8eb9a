package io.fenceline.worker.bars;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.columns.WindowSlices;
import io.fenceline.engine.staged.RevisionLimitException;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.CoreJobs;
import io.fenceline.worker.task.SliceRunner;
import io.fenceline.worker.task.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evaluators of a batch task and their memory. A loaded prefix of the task's windows is divided
 * into slices, which several threads evaluate. The evaluator of a single slice outlives its prefix,
 * so that a long lookback is computed once. Confined to the task's thread.
 */
public final class TaskEvaluator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskEvaluator.class);
  private static final long MAX_UNRESERVED_STRING_BYTE_COUNT = 4 << 20;

  private final TaskContext task;
  private final BlockService service;
  private final IntFunction<CoreJobs> jobsOpener;
  private StringDictionary strings = new StringDictionary();
  private long reservedStringByteCount;
  private @Nullable Plan plan;
  private @Nullable StagedPlan stagedPlan;
  private @Nullable BlockBarSource source;
  private List<WindowRange> slices = List.of();
  private CoreJobs jobs;

  /** Whether it has more threads than slices at once, which the slices' stages then use. */
  private boolean sharesThreads;

  /** The memory of one slice's evaluator. */
  private long sliceByteCount;

  private boolean allowsStages = true;

  /** Null unless there is a single slice. */
  private @Nullable Evaluator evaluator;

  /** {@code jobsOpener} takes a number of threads. */
  TaskEvaluator(TaskContext task, BlockService service, IntFunction<CoreJobs> jobsOpener) {
    this.task = task;
    this.service = service;
    this.jobsOpener = jobsOpener;
    jobs = jobsOpener.apply(1);
  }

  /** Waits for the memory of new evaluators, unless the current one can continue. */
  void setSource(Fragment fragment, BlockBarSource nextSource, WindowRange windows) {
    long stringByteCount = nextSource.estimateStringBytes();
    if (continueWith(fragment.plan(), nextSource, windows, stringByteCount)) {
      slices = List.of(windows);
    } else {
      close();
      StagedPlan staged =
          allowsStages
              ? StagedPlan.of(fragment, nextSource.getKeyCount())
              : StagedPlan.withoutStages(fragment.plan());
      int sliceCount = reserveThreads(staged, nextSource.getKeyCount(), windows, stringByteCount);
      reservedStringByteCount = stringByteCount;
      plan = fragment.plan();
      stagedPlan = staged;
      slices =
          task.getPlan().hasStates()
              ? List.of(windows)
              : WindowSlices.planSlices(plan, nextSource, windows, sliceCount);
      sharesThreads = jobs.getThreadCount() > sliceCount;
      evaluator =
          slices.size() == 1
              ? Evaluator.createStaged(
                  staged, nextSource, task.getStates(), windows.end() - 1, jobs)
              : null;
    }
    source = nextSource;
    strings = nextSource.getStrings();
  }

  boolean holdsMemory() {
    return evaluator != null;
  }

  boolean allowsStages() {
    return allowsStages;
  }

  /**
   * Appends the windows of the current source to the task's output. If stages exceed their limit of
   * revisions, it returns early, and evaluates later sources without stages.
   */
  public void evaluateWindows() {
    service.countSlices(slices.size());
    task.getOutput().setWaitListener(jobs::releaseCore);
    try (var _ = jobs) {
      if (evaluator != null) {
        WindowRange windows = slices.getFirst();
        for (long window = windows.start(); window < windows.end(); window++) {
          task.getOutput().appendWindow(evaluateWindow(evaluator, window, windows.start()));
        }
      } else {
        var sliceSource = new SliceSource(requireNonNull(stagedPlan), requireNonNull(source));
        new SliceRunner(jobs, task.getOutput(), sliceSource).evaluateSlices(slices);
        close();
      }
    } catch (RevisionLimitException _) {
      LOGGER.info(
          "Run {} has too many revisions for stages after {} windows of a task, and continues by rows",
          task.getRun().runId(),
          task.getOutput().getNextNewWindow() - slices.getFirst().start());
      allowsStages = false;
      close();
      if (task.getPlan().hasStates()) {
        task.getOutput().rewindTo(task.getStates().getCheckpoint(task.getPlan()).window() + 1);
      }
    } finally {
      task.getOutput().setWaitListener(() -> {});
    }
  }

  /** Discards the state. The next source starts another. */
  @Override
  public void close() {
    try {
      if (evaluator != null) {
        evaluator.close();
      }
    } finally {
      evaluator = null;
      source = null;
      strings = new StringDictionary();
      task.releaseState();
    }
  }

  private boolean continueWith(
      Plan nextPlan, BlockBarSource next, WindowRange windows, long stringByteCount) {
    // An evaluator that continues keeps the strings of its earlier sources.
    return evaluator != null
        && nextPlan.equals(plan)
        && Arrays.stream(strings.toArray()).mapToLong(String::length).sum() + stringByteCount
            <= reservedStringByteCount + MAX_UNRESERVED_STRING_BYTE_COUNT
        && evaluator.continueWith(next, windows.end() - 1);
  }

  /** Opens {@link #jobs} with the memory of its threads, and returns their number of slices. */
  private int reserveThreads(
      StagedPlan staged, int keyCount, WindowRange windows, long stringByteCount) {
    Plan rowPlan = staged.getRowPlan();
    long windowCount = windows.getWindowCount();
    long stateByteCount = rowPlan.estimateMemoryBytes(keyCount);
    long resultByteCount = rowPlan.estimateResultBytes(keyCount) * windowCount;
    // A prefix gets its part of the task's slices, so that they keep their length.
    double remainingCount = task.getOutput().getLastWindow() + 1.0 - windows.start();
    int sliceCount = (int) Math.ceil(task.getSliceCount() * (windowCount / remainingCount));
    int threadCount = staged.hasStages() ? task.getThreadCount() : sliceCount;
    long maxByteCount = task.getAffordableByteCount();
    while (true) {
      long stageByteCount =
          staged.estimateStageBytes(
              keyCount,
              Math.ceilDiv(windowCount, sliceCount),
              Math.ceilDiv(threadCount, sliceCount));
      long byteCount =
          sliceCount * (stateByteCount + stageByteCount + stringByteCount)
              + resultByteCount / sliceCount * (sliceCount - 1);
      if (byteCount <= maxByteCount || threadCount == 1) {
        jobs = jobsOpener.apply(threadCount);
        sliceByteCount = stateByteCount + stageByteCount + stringByteCount;
        task.reserveState(rowPlan, keyCount, byteCount - stateByteCount);
        return sliceCount;
      }
      if (sliceCount == 1 || !staged.hasStages()) {
        threadCount--;
      }
      sliceCount = Math.max(1, sliceCount - 1);
    }
  }

  private final class SliceSource implements SliceRunner.Source {
    private final StagedPlan slicedPlan;
    private final BlockBarSource whole;

    SliceSource(StagedPlan slicedPlan, BlockBarSource whole) {
      this.slicedPlan = slicedPlan;
      this.whole = whole;
    }

    @Override
    public SliceRunner.SliceEvaluator openEvaluator(WindowRange windows) {
      Evaluator own =
          Evaluator.createStaged(
              slicedPlan,
              whole.selectWindows(windows.start(), windows.end() - 1),
              new StateCursor(),
              windows.end() - 1,
              sharesThreads ? jobs : JobRunner.createSerial(jobs::yieldCore));
      return new SliceRunner.SliceEvaluator() {
        @Override
        public WindowResult evaluateWindow(long window) {
          return TaskEvaluator.this.evaluateWindow(own, window, windows.start());
        }

        @Override
        public void close() {
          own.close();
        }
      };
    }

    /** Stages compute many windows ahead, which a split would discard. */
    @Override
    public Optional<MemoryPool.Reservation> tryReserveSplit() {
      Optional<MemoryPool.Reservation> memory =
          slicedPlan.hasStages() ? Optional.empty() : task.tryReserveMore(sliceByteCount);
      memory.ifPresent(_ -> service.countSplit());
      return memory;
    }
  }

  private WindowResult evaluateWindow(Evaluator sliceEvaluator, long window, long firstWindow) {
    jobs.yieldBeforeWindow();
    WindowResult result = sliceEvaluator.evaluateWindow(window);
    if (window == firstWindow) {
      recordExecutor();
    }
    return result;
  }

  /** Runs once a window has been evaluated, because stages can give up before their first. */
  private synchronized void recordExecutor() {
    if (requireNonNull(stagedPlan).hasStages()) {
      task.recordStages();
    }
  }
}
