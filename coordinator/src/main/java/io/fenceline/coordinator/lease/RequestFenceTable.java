package io.fenceline.coordinator.lease;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.function.Supplier;

/** The start time of the newest request that changed each target. Confined to its state machine. */
public record RequestFenceTable(RecordStore records, Key table) {
  /**
   * Requests that start within this interval are concurrent: it is below every timeout of the
   * clients. After it, an open connection is no proof that the client still waits.
   */
  private static final long CONCURRENCY_INTERVAL_NANOS = 2 * Times.SECOND;

  /** Runs {@code change}, unless it would override a request that began after its own. */
  public <R> R applyChange(RequestToken token, FenceTargets targets, Supplier<R> change) {
    if (findLastStartTime(targets.superseding()) > token.startTime() + CONCURRENCY_INTERVAL_NANOS) {
      throw new FencelineException(
          ErrorCode.CANCELLED,
          "The request was delayed, and a later request has changed its target. Check the target's state, and repeat the request if it still applies");
    }
    if (findLastStartTime(targets.changed()) > token.checkTime()) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Concurrent requests are changing the same target; repeat the request");
    }
    R result = change.get();
    for (String target : targets.changed()) {
      records.put(
          createKey(target), Math.max(token.startTime(), findLastStartTime(List.of(target))));
    }
    return result;
  }

  private long findLastStartTime(List<String> targets) {
    return targets.stream()
        .flatMap(target -> records.find(createKey(target), Long.class).stream())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private Key createKey(String target) {
    return table.add(ContentHash.of(target));
  }
}
