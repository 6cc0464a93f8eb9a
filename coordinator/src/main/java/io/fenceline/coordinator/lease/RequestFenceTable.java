package io.fenceline.coordinator.lease;

import static io.fenceline.protocol.cluster.RequestToken.CONCURRENCY_INTERVAL_NANOS;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.function.Supplier;

/** The times of the newest request that changed each target. Confined to its state machine. */
public record RequestFenceTable(RecordStore records, Key table) {
  private record Stamp(long startTime, long arrivalTime) {
    static final Stamp NONE = new Stamp(Long.MIN_VALUE, Long.MIN_VALUE);

    Stamp merge(Stamp other) {
      return new Stamp(
          Math.max(startTime, other.startTime), Math.max(arrivalTime, other.arrivalTime));
    }
  }

  /** Runs {@code change}, unless it would override a request that began after its own. */
  public <R> R applyChange(RequestToken token, FenceTargets targets, Supplier<R> change) {
    Stamp superseding = findLastStamp(targets.superseding());
    // A request that a partition kept from the catalog has a late start, but an early arrival.
    if (superseding.startTime() > token.startTime() + CONCURRENCY_INTERVAL_NANOS
        || superseding.arrivalTime() > token.arrivalTime() + CONCURRENCY_INTERVAL_NANOS) {
      throw new FencelineException(
          ErrorCode.CANCELLED,
          "The request was delayed, and a later request has changed its target. Check the target's state, and repeat the request if it still applies");
    }
    if (findLastStamp(targets.changed()).startTime() > token.checkTime()) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Concurrent requests are changing the same target; repeat the request");
    }
    R result = change.get();
    for (String target : targets.changed()) {
      records.put(
          createKey(target),
          new Stamp(token.startTime(), token.arrivalTime()).merge(findLastStamp(List.of(target))));
    }
    return result;
  }

  private Stamp findLastStamp(List<String> targets) {
    return targets.stream()
        .flatMap(target -> records.find(createKey(target), Stamp.class).stream())
        .reduce(Stamp.NONE, Stamp::merge);
  }

  private Key createKey(String target) {
    return table.add(ContentHash.of(target));
  }
}
