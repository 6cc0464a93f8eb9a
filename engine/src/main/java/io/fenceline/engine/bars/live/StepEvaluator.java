package io.fenceline.engine.bars.live;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.flow.plan.Plan;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Evaluates windows over steps that an aggregator computes one by one. Not thread-safe. */
public final class StepEvaluator {
  private final Plan plan;
  private final LiveBarSource source;
  private final LongConsumer stepProvider;
  private final Evaluator evaluator;
  private long nextStep;

  /** {@code stepProvider} returns once the aggregator has computed the given step. */
  public StepEvaluator(Plan plan, LiveBarSource source, LongConsumer stepProvider) {
    this.plan = plan;
    this.source = source;
    this.stepProvider = stepProvider;
    evaluator = new Evaluator(plan, source);
    nextStep = source.getFirstStep();
    source.acceptSteps();
  }

  /** Evaluates {@code window}, which must be later than the previous call's. */
  public WindowResult evaluateWindow(long window) {
    return evaluateWindow(window, _ -> {});
  }

  /** Also passes the key count to {@code reserver}, before the evaluator allocates for new keys. */
  public WindowResult evaluateWindow(long window, IntConsumer reserver) {
    long lastStep = plan.getSchedule().getLastBarOfWindow(window);
    for (; nextStep <= lastStep; nextStep++) {
      stepProvider.accept(nextStep);
      source.acceptSteps();
      source.releaseSteps(lastStep - plan.getLookbackBars() - 1);
    }
    reserver.accept(source.getKeyCount());
    WindowResult result = evaluator.evaluateWindow(window);
    source.releaseSteps(lastStep);
    return result;
  }
}
