package io.fenceline.engine.columns;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.plan.Plan;

/** The windows and keys of one block of a column. */
public record ColumnRange(long firstWindow, long lastWindow, KeyBucket bucket) {
  /**
   * Returns a hash of all that determines the block. Sealed inputs never change, so it omits them.
   */
  public ContentHash getBlockId(Column column) {
    return ContentHash.of(
        "%s %d %d %d %d"
            .formatted(column.id(), firstWindow, lastWindow, bucket.index(), bucket.count()));
  }

  /** Returns the first window to evaluate. A revision is a difference from the window before it. */
  public long findFirstEvaluatedWindow(Plan plan) {
    return plan.getOutputRetention() == 0
        ? firstWindow
        : Math.max(plan.getSchedule().getFirstWindow(), firstWindow - 1);
  }
}
