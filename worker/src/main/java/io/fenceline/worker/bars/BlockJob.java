package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.core.trace.Trace.Timed;
import io.fenceline.engine.bars.block.BarBlock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** The computation of one or more blocks. */
interface BlockJob {
  /** A block for each of the job's ids, and the CPU time that they took together. */
  record Result(List<BarBlock> blocks, long cpuNanos) {
    /** Waits for {@code computation} on one of {@code threads}, which must be platform threads. */
    static Result compute(ExecutorService threads, Supplier<List<BarBlock>> computation) {
      long startNanos = System.nanoTime();
      try (var span = Trace.enterPhase(Phase.QUEUE)) {
        Timed<Result> result = Futures.await(threads.submit(() -> measure(computation)));
        PhaseTimes times = result.times();
        span.divideBy(
            times.addNanos(Phase.QUEUE, System.nanoTime() - startNanos - times.sumNanos()));
        return result.value();
      }
    }

    private static Timed<Result> measure(Supplier<List<BarBlock>> computation) {
      ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
      long startNanos = threadBean.getCurrentThreadCpuTime();
      try (var _ = Trace.start()) {
        var result =
            new Result(computation.get(), threadBean.getCurrentThreadCpuTime() - startNanos);
        return new Timed<>(result, Trace.readTimes());
      }
    }
  }

  List<ContentHash> listBlockIds();

  /** Returns the job for some of the blocks, by their indexes. */
  BlockJob selectBlocks(List<Integer> indexes);

  /** Returns a key for rendezvous hashing, or nothing if computing costs less than fetching. */
  OptionalLong findPlacementKey();

  /** Tells whether each host computes the blocks for itself, because sending them takes longer. */
  default boolean isHostLocal() {
    return false;
  }

  BlockRecipe getRecipe();

  /** Computes the blocks on this worker. They wait behind no work of another priority. */
  Result computeBlocks(BlockPriority priority);
}
