package io.fenceline.worker.bars;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.BatchThreads;
import io.fenceline.worker.task.CorePool;
import java.util.concurrent.ThreadFactory;

/**
 * How soon a requester needs a block, in ascending order of urgency. Each priority has its own
 * queues.
 */
enum BlockPriority {
  /** For a sweep or a run of many CPU-seconds. */
  LONG,
  /** For a run of a few CPU-seconds. */
  MEDIUM,
  /** For a long run's interrupted task, which must not queue behind the rest of its run. */
  LONG_RETRY,
  BATCH,
  /** For a stream, or the retry of a short run. */
  URGENT,
  /** Urgent, and computed by the requester, which then depends on no other worker. */
  LOCAL;

  boolean isLong() {
    return this == LONG || this == MEDIUM || this == LONG_RETRY;
  }

  WaitHistogram getHistogram(NodeMetrics metrics, String blockKind) {
    return metrics.getHistogram((isLong() ? "long_" : "") + blockKind + "_block");
  }

  CorePool.Use getCoreUse() {
    return switch (this) {
      case LONG -> CorePool.Use.LONG;
      case MEDIUM -> CorePool.Use.MEDIUM;
      case LONG_RETRY -> CorePool.Use.LONG_RETRY;
      case BATCH, URGENT, LOCAL -> CorePool.Use.SHORT;
    };
  }

  /** Creates the threads that compute blocks of this priority. */
  ThreadFactory createThreadFactory(String purpose) {
    return switch (this) {
      case LONG, MEDIUM -> BatchThreads.createLongRunFactory("long-" + purpose + "-");
      case BATCH -> BatchThreads.createFactory(purpose + "-");
      case LONG_RETRY, URGENT, LOCAL -> BatchThreads.createRetryFactory("urgent-" + purpose + "-");
    };
  }

  /** Returns the priority whose queues the computation uses. */
  BlockPriority getQueuePriority() {
    return this == LOCAL ? URGENT : this;
  }

  MemoryPool.Use selectMemoryUse(MemoryPool.Use batchUse) {
    return switch (this) {
      case LONG -> MemoryPool.Use.LONG_BLOCK;
      case MEDIUM, LONG_RETRY -> MemoryPool.Use.MEDIUM_BLOCK;
      case BATCH -> batchUse;
      case URGENT, LOCAL -> MemoryPool.Use.URGENT;
    };
  }
}
