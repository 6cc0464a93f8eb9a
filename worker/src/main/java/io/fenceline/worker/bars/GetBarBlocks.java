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
 * Asks another worker for the blocks of one group.
 *
 * @param definition null asks only for cached blocks, and fails with {@code NOT_FOUND} otherwise
 */
record GetBarBlocks(List<ContentHash> blockIds, @Nullable GroupDefinition definition)
    implements Request<List<Payload>> {
  /** All that a worker needs to compute a group. */
  record GroupDefinition(
      FlowDescriptor flow, List<Integer> aggregateIndexes, BarBlockGroup.Extent extent) {}

  @Override
  public Duration getTimeout() {
    return Duration.ofSeconds(definition == null ? 3 : 8);
  }

  @Override
  public boolean isBulk() {
    return true;
  }
}
