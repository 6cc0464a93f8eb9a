package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.protocol.gate.FlowDescriptor;
import java.util.List;

/** All that another worker needs to rebuild a {@link BlockJob}. */
sealed interface BlockRecipe {
  /** The blocks of the aggregates with the content ids {@code aggregateIds}. */
  record Bars(FlowDescriptor flow, List<ContentHash> aggregateIds, BarBlockGroup.Extent extent)
      implements BlockRecipe {}

  /** One block of a column that the fragments of {@code key} read. */
  record ColumnBlock(
      FragmentCache.Key key, ContentHash columnId, ColumnRange range, FragmentLoader.Bounds bounds)
      implements BlockRecipe {}
}
