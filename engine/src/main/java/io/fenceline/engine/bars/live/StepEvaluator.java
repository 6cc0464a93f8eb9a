package io.fenceline.engine.bars.live;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import java.util.function.IntConsumer;

/** Evaluates windows over steps that arrive one by one. Not thread-safe. */
public final class StepEvaluator implements AutoCloseable {
  /** Adds steps to the source, in order. */
  @FunctionalInterface
  public interface StepProvider {
    /**
     * Returns once the source has {@code step}, as the window that ends with {@code windowBar}
     * reads it.
     */
    void addStep(long step, long windowBar);
  }

  private final Plan plan;
  private final int lookbackBars;
  private final LiveBarSource source;
  private final StepProvider provider;
  private final Evaluator evaluator;
  private long nextStep;

  /** The source has the steps before {@code nextStep}, if the first window reads them. */
  public StepEvaluator(
      Plan plan, LiveBarSource source, StateCursor states, long nextStep, StepProvider provider) {
    this.plan = plan;
    this.source = source;
    this.nextStep = Math.max(nextStep, plan.getSchedule().getFirstBar());
    this.provider = provider;
    lookbackBars = plan.getLookbackBars();
    evaluator = new Evaluator(plan, source, states);
  }

  /** Evaluates {@code window}, which must be later than the previous call's. */
  public WindowResult evaluateWindow(long window) {
    return evaluateWindow(window, _ -> {});
  }

  /** Also passes the key count to {@code reserver}, before the evaluator allocates for new keys. */
  public WindowResult evaluateWindow(long window, IntConsumer reserver) {
    long lastStep = plan.getSchedule().getLastBarOfWindow(window);
    for (; nextStep <= lastStep; nextStep++) {
      provider.addStep(nextStep, lastStep);
      source.releaseSteps(lastStep - lookbackBars - 1);
    }
    reserver.accept(source.getKeyCount());
    WindowResult result = evaluator.evaluateWindow(window);
    source.releaseSteps(lastStep);
    return result;
  }

  @Override
  public void close() {
    evaluator.close();
  }
}
