package io.fenceline.gateway.sinks;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.gateway.http.MemoryBudget;

/**
 * One session's reservations in the budgets that a gateway's sinks share. They precede its first
 * record, so a running sink never waits for memory that a stalled one holds. Not thread-safe.
 */
final class SinkMemory implements AutoCloseable {
  private static final MemoryBudget CLIENTS = MemoryBudget.createFor(MemoryUse.SINK_CLIENTS);
  private static final MemoryBudget COMPRESSORS =
      MemoryBudget.createFor(MemoryUse.SINK_COMPRESSORS);

  /** The metrics, metadata and connections of a producer and a consumer. */
  private static final long CLIENT_BYTE_COUNT = 512 << 10;

  /** Each open batch has two LZ4 blocks of 64 KiB. */
  private static final long COMPRESSOR_BYTE_COUNT = 132 << 10;

  private long clientByteCount;
  private long compressorByteCount;

  /** Required compressors that did not fit their budget, and count as part of the clients. */
  private long overflowByteCount;

  /** A producer keeps every buffer that it has used, up to {@code bufferByteCount}. */
  void reserveClients(long bufferByteCount) {
    long byteCount = CLIENT_BYTE_COUNT + bufferByteCount + overflowByteCount;
    if (!CLIENTS.tryAcquireBytes(byteCount, MemoryBudget.Priority.LIVE)) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "The sink needs %d KiB, but other sinks hold the gateway's %d MiB for sinks. Remove sinks, add gateways or enlarge their heaps"
              .formatted(byteCount >> 10, MemoryUse.SINK_CLIENTS.getLimit() >> 20));
    }
    clientByteCount += byteCount;
  }

  /** Returns whether the producer may compress. Must precede {@link #reserveClients}. */
  boolean tryReserveCompressors(long batchCount, boolean isRequired) {
    long byteCount = batchCount * COMPRESSOR_BYTE_COUNT;
    if (COMPRESSORS.tryAcquireBytes(byteCount, MemoryBudget.Priority.LIVE)) {
      compressorByteCount = byteCount;
      return true;
    }
    overflowByteCount = isRequired ? byteCount : 0;
    return isRequired;
  }

  @Override
  public void close() {
    COMPRESSORS.releaseBytes(compressorByteCount);
    compressorByteCount = 0;
    CLIENTS.releaseBytes(clientByteCount);
    clientByteCount = 0;
  }
}
