package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Admits a bounded number of scans. Flows take turns, so a long one delays no short one. Within a
 * flow the earliest bars go first, so its first tasks stage their output while later blocks are
 * scanned. Thread-safe.
 */
final class ScanQueue {
  private record Waiter(long firstBar, CompletableFuture<@Nullable Void> admission) {}

  private final SequencedMap<ContentHash, Queue<Waiter>> waitersByFlowId = new LinkedHashMap<>();
  private int freePermitCount;

  ScanQueue(int permitCount) {
    freePermitCount = permitCount;
  }

  /** The future completes when the caller holds a permit. */
  synchronized CompletableFuture<?> acquirePermit(ContentHash flowId, long firstBar) {
    var waiter = new Waiter(firstBar, new CompletableFuture<@Nullable Void>());
    waitersByFlowId
        .computeIfAbsent(
            flowId, _ -> new PriorityQueue<>(Comparator.comparingLong(Waiter::firstBar)))
        .add(waiter);
    admitNextWaiter();
    return waiter.admission();
  }

  synchronized void releasePermit() {
    freePermitCount++;
    admitNextWaiter();
  }

  private void admitNextWaiter() {
    if (freePermitCount == 0 || waitersByFlowId.isEmpty()) {
      return;
    }
    Map.Entry<ContentHash, Queue<Waiter>> flow = waitersByFlowId.pollFirstEntry();
    Waiter waiter = flow.getValue().remove();
    if (!flow.getValue().isEmpty()) {
      waitersByFlowId.put(flow.getKey(), flow.getValue());
    }
    freePermitCount--;
    waiter.admission().complete(null);
  }
}
