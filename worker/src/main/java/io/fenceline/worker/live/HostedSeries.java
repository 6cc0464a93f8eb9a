package io.fenceline.worker.live;

import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.transport.Payload;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One series of a hosted partition. Its host's monitor guards it. */
final class HostedSeries {
  final Series series;
  final StepLog<Payload> log = new StepLog<>();

  /** The user's error that has stopped it. */
  @Nullable FencelineException failure;

  long failureNanos;

  /** The newest computation of its past steps. */
  CompletableFuture<?> pastSteps = CompletableFuture.completedFuture(true);

  HostedSeries(Series series) {
    this.series = series;
  }

  void addUpdate(BarUpdate update, Demand demand, InputState inputs) {
    Payload payload = Payload.of(update.encode());
    log.addEntry(
        new StepLog.Entry<>(
            update.getStep(),
            update.getMinBar(),
            demand.keys(),
            inputs,
            payload.getByteCount(),
            payload));
  }
}
