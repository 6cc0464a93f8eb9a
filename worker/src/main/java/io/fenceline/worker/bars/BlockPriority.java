package io.fenceline.worker.bars;

import io.fenceline.worker.memory.MemoryPool;

/** How soon a requester needs a block. Each priority has its own queues. */
enum BlockPriority {
  /** For a run that takes seconds. */
  LONG,
  BATCH,
  /** For a stream, or the retry of a short run. */
  URGENT,
  /** Urgent, and computed by the requester, which then depends on no other worker. */
  LOCAL;

  boolean isUrgent() {
    return this == URGENT || this == LOCAL;
  }

  /** Returns the priority whose queues the computation uses. */
  BlockPriority getQueuePriority() {
    return this == LOCAL ? URGENT : this;
  }

  MemoryPool.Use selectMemoryUse(MemoryPool.Use batchUse) {
    return switch (this) {
      case LONG -> MemoryPool.Use.LONG_BLOCK;
      case BATCH -> batchUse;
      case URGENT, LOCAL -> MemoryPool.Use.URGENT;
    };
  }
}
