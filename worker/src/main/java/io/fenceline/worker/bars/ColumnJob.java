package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.flow.fragment.Column;
import java.util.List;
import java.util.OptionalLong;

/** The evaluation of one block of a column. */
record ColumnJob(Column column, BlockRecipe.ColumnBlock recipe, ColumnPool pool)
    implements BlockJob {
  private static final int WORKERS_PER_RANGE_OWNER = 4;

  @Override
  public List<ContentHash> listBlockIds() {
    return List.of(recipe.range().getBlockId(column));
  }

  @Override
  public BlockJob selectBlocks(List<Integer> indexes) {
    return this;
  }

  /**
   * A bucket always has the same owner, which then has its bar blocks. In a small cluster, the
   * columns of a time range are owned by its tasks' first worker. A large one spreads them, because
   * few owners could not send them to all readers.
   */
  @Override
  public OptionalLong findPlacementKey(int workerCount) {
    KeyBucket bucket = recipe.range().bucket();
    int ownerIndex =
        Math.floorMod(column.id().toLong(), Math.max(1, workerCount / WORKERS_PER_RANGE_OWNER));
    return OptionalLong.of(
        bucket.count() == 1
            ? recipe.key().flow().computePlacementKey(recipe.range().firstWindow()) + ownerIndex
            : ContentHash.of(bucket.toString()).toLong());
  }

  @Override
  public BlockRecipe getRecipe() {
    return recipe;
  }

  @Override
  public Result computeBlocks(BlockPriority priority) {
    return pool.computeBlock(column, recipe, priority);
  }
}
