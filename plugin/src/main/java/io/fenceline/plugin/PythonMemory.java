package io.fenceline.plugin;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;

/**
 * Admits Python calls while their expected memory fits a limit. A call that exceeds it runs alone.
 * Thread-safe.
 */
final class PythonMemory {
  static final PythonMemory SHARED = new PythonMemory(MemoryUse.PYTHON_CALLS.getLimit());

  /** For a function that has not been called yet. */
  private static final long DEFAULT_BYTE_COUNT = 256 << 20;

  /** A table's cells are held as the request, in Arrow, and often in pandas. */
  private static final int BYTES_PER_REQUEST_BYTE = 4;

  private static final int MAX_PLUGIN_COUNT = 1_000;

  private final int limitMebibytes;
  private final Semaphore mebibytes;

  /** By plug-in, a decaying maximum of its calls' resident memory. Guarded by itself. */
  private final SequencedMap<ContentHash, Long> peakByteCounts = new LinkedHashMap<>();

  PythonMemory(long limitByteCount) {
    limitMebibytes = Math.max(1, (int) (limitByteCount >> 20));
    mebibytes = new Semaphore(limitMebibytes, true);
  }

  long getReservedByteCount() {
    return (long) (limitMebibytes - mebibytes.availablePermits()) << 20;
  }

  /** Returns the result in each of {@code processCount} sandboxes, which run one after another. */
  List<PythonCall.Result> executeCall(PythonPlugin plugin, PythonCall call, int processCount) {
    int reserved = Math.clamp(estimateByteCount(plugin.getId(), call) >> 20, 1, limitMebibytes);
    try (var _ = Trace.enterPhase(Phase.PLUGIN)) {
      mebibytes.acquire(reserved);
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    try {
      List<PythonCall.Result> results =
          PluginProcessPool.SHARED.executeInDistinctProcesses(plugin, call, processCount);
      recordPeak(plugin.getId(), results.getFirst().peakByteCount());
      return results;
    } finally {
      mebibytes.release(reserved);
    }
  }

  long estimateByteCount(ContentHash pluginId, PythonCall call) {
    synchronized (peakByteCounts) {
      return Math.max(
          peakByteCounts.getOrDefault(pluginId, DEFAULT_BYTE_COUNT),
          (long) BYTES_PER_REQUEST_BYTE * call.getRequestByteCount());
    }
  }

  private void recordPeak(ContentHash pluginId, long byteCount) {
    synchronized (peakByteCounts) {
      long earlier = peakByteCounts.getOrDefault(pluginId, 0L);
      peakByteCounts.putLast(pluginId, Math.max(byteCount, earlier - earlier / 16));
      if (peakByteCounts.size() > MAX_PLUGIN_COUNT) {
        peakByteCounts.pollFirstEntry();
      }
    }
  }
}
