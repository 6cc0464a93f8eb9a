package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlock;
import java.util.List;
import java.util.OptionalLong;

/** The computation of one or more blocks. */
interface BlockJob {
  List<ContentHash> listBlockIds();

  /** Returns the job for some of the blocks, by their indexes. */
  BlockJob selectBlocks(List<Integer> indexes);

  /** Returns a key for rendezvous hashing, or nothing if computing costs less than fetching. */
  OptionalLong findPlacementKey();

  BlockRecipe getRecipe();

  /** Computes the blocks on this worker. Urgent ones wait behind no batch work. */
  List<BarBlock> computeBlocks(boolean isUrgent);
}
