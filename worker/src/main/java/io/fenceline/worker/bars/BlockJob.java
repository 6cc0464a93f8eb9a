package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** The computation of one or more blocks. */
interface BlockJob {
  /** A block for each of the job's ids, and the CPU time that they took together. */
  record Result(List<BarBlock> blocks, long cpuNanos) {
    /** Runs {@code computation} on the calling thread, which must be a platform thread. */
    static Result measure(Supplier<List<BarBlock>> computation) {
      ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
      long startNanos = threadBean.getCurrentThreadCpuTime();
      return new Result(computation.get(), threadBean.getCurrentThreadCpuTime() - startNanos);
    }
  }

  List<ContentHash> listBlockIds();

  /** Returns the job for some of the blocks, by their indexes. */
  BlockJob selectBlocks(List<Integer> indexes);

  /** Returns a key for rendezvous hashing, or nothing if computing costs less than fetching. */
  OptionalLong findPlacementKey(int workerCount);

  BlockRecipe getRecipe();

  /** Computes the blocks on this worker. They wait behind no work of another priority. */
  Result computeBlocks(BlockPriority priority);
}
