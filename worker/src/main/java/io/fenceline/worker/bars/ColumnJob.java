package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.fragment.Column;
import java.util.List;
import java.util.OptionalLong;

/** The evaluation of one block of a column. */
record ColumnJob(Column column, BlockRecipe.ColumnBlock recipe, ColumnPool pool)
    implements BlockJob {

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
    return OptionalLong.of(
        isHostLocal()
            ? recipe.key().flow().computePlacementKey(recipe.range().firstWindow())
            : ContentHash.of(recipe.range().bucket().toString()).toLong());
  }

  /** Another host would also have to fetch the column's inputs: journal/thousand-nodes.md. */
  @Override
  public boolean isHostLocal() {
    return recipe.range().bucket().count() == 1;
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
