package io.fenceline.gateway.sinks;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.gateway.http.MemoryBudget;

/** One session's reservations in the budgets that a gateway's sinks share. Not thread-safe. */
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

  /** A producer keeps every buffer that it has used, up to {@code bufferByteCount}. */
  void reserveClients(long bufferByteCount) {
    long byteCount = CLIENT_BYTE_COUNT + bufferByteCount;
    if (!CLIENTS.tryAcquireBytes(byteCount, MemoryBudget.Priority.LIVE)) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "The sink needs %d KiB, but other sinks hold the gateway's %d MiB for sinks. Remove sinks, add gateways or enlarge their heaps"
              .formatted(byteCount >> 10, MemoryUse.SINK_CLIENTS.getLimit() >> 20));
    }
    clientByteCount += byteCount;
  }

  /** Waits briefly, unless it has the reservation since an earlier call. */
  void reserveCompressors(long batchCount) {
    if (compressorByteCount == 0) {
      COMPRESSORS.acquireBytes(
          batchCount * COMPRESSOR_BYTE_COUNT,
          "The open transactions of other sinks hold the gateway's memory. If that lasts, check their brokers, or add gateways");
      compressorByteCount = batchCount * COMPRESSOR_BYTE_COUNT;
    }
  }

  void releaseCompressors() {
    COMPRESSORS.releaseBytes(compressorByteCount);
    compressorByteCount = 0;
  }

  @Override
  public void close() {
    releaseCompressors();
    CLIENTS.releaseBytes(clientByteCount);
    clientByteCount = 0;
  }
}
