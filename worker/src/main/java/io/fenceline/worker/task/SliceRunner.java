package io.fenceline.worker.task;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.worker.memory.MemoryPool;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Evaluates a task's slices on its threads, and passes the last windows of a slow slice to a
 * further thread.
 *
 * <p>Invariant: a split runs as two nested jobs, so the failure of the earliest window is thrown.
 */
public final class SliceRunner {
  /** Evaluates consecutive windows from the start of a slice. It can be closed before its end. */
  public interface SliceEvaluator extends AutoCloseable {
    WindowResult evaluateWindow(long window);

    @Override
    void close();
  }

  /** What the slices are evaluated with. Any thread may call it. */
  public interface Source {
    SliceEvaluator openEvaluator(WindowRange windows);

    /** Returns the memory of a further evaluator, or nothing if the slice must stay whole. */
    Optional<MemoryPool.Reservation> tryReserveSplit();
  }

  private final CoreJobs jobs;
  private final SlicedOutput output;
  private final Source source;
  private final Supplier<SliceSplitter> splitterFactory;

  /** Must be called on the task's thread. */
  public SliceRunner(CoreJobs jobs, TaskOutput output, Source source) {
    this(
        jobs,
        output,
        source,
        () ->
            new SliceSplitter(
                System::nanoTime, () -> Trace.readTimes().getNanos(Phase.EVALUATION)));
  }

  SliceRunner(
      CoreJobs jobs, TaskOutput output, Source source, Supplier<SliceSplitter> splitterFactory) {
    this.jobs = jobs;
    this.output = new SlicedOutput(output);
    this.source = source;
    this.splitterFactory = splitterFactory;
  }

  /** Appends the consecutive {@code slices} to the output. */
  public void evaluateSlices(List<WindowRange> slices) {
    jobs.runJobs(slices.size(), index -> evaluateSlice(slices.get(index)));
  }

  private void evaluateSlice(WindowRange windows) {
    try (var evaluation = new Evaluation(windows)) {
      evaluation.evaluateRange(windows.start(), windows.end());
    }
  }

  /** One slice's progress. Confined to one thread. */
  private final class Evaluation implements AutoCloseable {
    private final SliceSplitter splitter = splitterFactory.get();
    private final SlicedOutput.Slice slice = output.openSlice();
    private final SliceEvaluator evaluator;
    private boolean isClosed;

    Evaluation(WindowRange windows) {
      evaluator = source.openEvaluator(windows);
    }

    void evaluateRange(long start, long end) {
      for (long window = start; window < end; window++) {
        slice.appendWindow(evaluator.evaluateWindow(window));
        if (tryEvaluateOnTwoThreads(window + 1, end)) {
          return;
        }
      }
      close();
      slice.flush();
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        evaluator.close();
      }
    }

    private boolean tryEvaluateOnTwoThreads(long start, long end) {
      OptionalLong movedCount = splitter.recordWindow(end - start);
      if (movedCount.isEmpty() || !jobs.canAddThread()) {
        return false;
      }
      long middle = end - movedCount.getAsLong();
      try (MemoryPool.Reservation memory = source.tryReserveSplit().orElse(null)) {
        if (memory != null) {
          jobs.runWithExtraThread(
              () -> evaluateRange(start, middle),
              () -> evaluateSlice(new WindowRange(middle, end)));
        }
        return memory != null;
      }
    }
  }
}
