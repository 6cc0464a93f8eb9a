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

  @Override
  public OptionalLong findPlacementKey() {
    return OptionalLong.of(listBlockIds().getFirst().toLong());
  }

  @Override
  public BlockRecipe getRecipe() {
    return recipe;
  }

  @Override
  public Result computeBlocks(boolean isUrgent) {
    return pool.computeBlock(column, recipe, isUrgent);
  }
}
