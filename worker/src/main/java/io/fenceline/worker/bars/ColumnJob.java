package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.fragment.Column;
import java.util.List;
import java.util.OptionalLong;

/** The evaluation of one block of a column. */
record ColumnJob(Column column, BlockRecipe.ColumnBlock recipe, ColumnPool pool)
    implements BlockJob {
  /** The workers among which the joint columns of one time range are divided. */
  private static final int JOINT_OWNER_COUNT = 4;

  @Override
  public List<ContentHash> listBlockIds() {
    return List.of(recipe.range().getBlockId(column));
  }

  @Override
  public BlockJob selectBlocks(List<Integer> indexes) {
    return this;
  }

  /** A bucket always has the same owner, which then has its bar blocks. */
  @Override
  public OptionalLong findPlacementKey() {
    if (recipe.range().bucket().count() > 1) {
      return OptionalLong.of(ContentHash.of(recipe.range().bucket().toString()).toLong());
    }
    long rangeKey = recipe.key().flow().computePlacementKey(recipe.range().firstWindow());
    return OptionalLong.of(
        isJoint() ? rangeKey + Math.floorMod(column.id().toLong(), JOINT_OWNER_COUNT) : rangeKey);
  }

  /**
   * Another host would also have to fetch the column's inputs: journal/thousand-nodes.md. But each
   * host that computed a joint column would do the work of all its runs.
   */
  @Override
  public boolean isHostLocal() {
    return recipe.range().bucket().count() == 1 && !isJoint();
  }

  private boolean isJoint() {
    return column.purpose() == Column.Purpose.JOINT;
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
