package io.fenceline.worker.bars;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.task.TaskContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The evaluator of a batch task and its memory. It outlives each loaded prefix of the task's
 * windows, so that a long lookback is computed once. Confined to the task's thread.
 */
public final class TaskEvaluator implements AutoCloseable {
  private static final long MAX_UNRESERVED_STRING_BYTE_COUNT = 4 << 20;

  private final TaskContext task;
  private StringDictionary strings = new StringDictionary();
  private long reservedStringByteCount;
  private @Nullable Plan plan;
  private @Nullable Evaluator evaluator;

  public TaskEvaluator(TaskContext task) {
    this.task = task;
  }

  /** Waits for the memory of a new evaluator, unless the current one can continue. */
  void setSource(Plan nextPlan, BarSource source) {
    long stringByteCount = source.estimateStringBytes();
    // An evaluator that continues keeps the strings of its earlier sources.
    boolean fitsStrings =
        Arrays.stream(strings.toArray()).mapToLong(String::length).sum() + stringByteCount
            <= reservedStringByteCount + MAX_UNRESERVED_STRING_BYTE_COUNT;
    if (evaluator == null
        || !nextPlan.equals(plan)
        || !fitsStrings
        || !evaluator.continueWith(source)) {
      close();
      task.reserveState(nextPlan, source.getKeyCount(), stringByteCount);
      reservedStringByteCount = stringByteCount;
      evaluator = new Evaluator(nextPlan, source, task.getStates());
      plan = nextPlan;
    }
    strings = source.getStrings();
  }

  boolean holdsMemory() {
    return evaluator != null;
  }

  public WindowResult evaluateWindow(long window) {
    return requireNonNull(evaluator).evaluateWindow(window);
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
      strings = new StringDictionary();
      task.releaseState();
    }
  }
}
