package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.transport.Payload;
import io.fenceline.rpc.transport.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Polls another worker for the blocks of one group.
 *
 * @param definition null asks only for cached blocks, because a definition can hold a calendar and
 *     operator jars
 * @param failedOwnerCount the owners that the caller has already given up on
 */
record GetBarBlocks(
    List<ContentHash> blockIds, @Nullable GroupDefinition definition, int failedOwnerCount)
    implements Request<GetBarBlocks.Reply> {
  static final Duration POLL_WAIT = Duration.ofSeconds(1);

  /**
   * The blocks, or if their computation is unfinished, a count that grows while the owner works.
   */
  record Reply(List<Payload> blocks, long progressCount) {}

  /** All that a worker needs to compute a group. */
  record GroupDefinition(
      FlowDescriptor flow,
      List<Integer> aggregateIndexes,
      BarBlockGroup.Extent extent,
      boolean isUrgent) {}

  /**
   * An owner that has accepted a computation is costly to replace, and several silent owners
   * indicate overload rather than a fault.
   */
  @Override
  public Duration getSilenceTimeout() {
    return Duration.ofMillis(definition == null ? 250 : 800)
        .multipliedBy(failedOwnerCount == 0 ? 1 : 4);
  }

  @Override
  public boolean isBulk() {
    return true;
  }
}
