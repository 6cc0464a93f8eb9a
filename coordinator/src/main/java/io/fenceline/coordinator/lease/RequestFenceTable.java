package io.fenceline.coordinator.lease;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.cluster.RequestStamp;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.function.Supplier;

/** The times of the newest request that changed each target. Confined to its state machine. */
public record RequestFenceTable(RecordStore records, Key table) {
  /** Runs {@code change}, unless it would override a request that began after its own. */
  public <R> R applyChange(RequestToken token, FenceTargets targets, Supplier<R> change) {
    token.checkNotOvertaken(findLastStamp(targets.superseding()));
    if (findLastStamp(targets.changed()).startTime() > token.checkTime()) {
      throw new FencelineException(
          ErrorCode.OUT_OF_ORDER,
          "Concurrent requests are changing the same target; repeat the request");
    }
    R result = change.get();
    for (String target : targets.changed()) {
      records.put(
          createKey(target),
          new RequestStamp(token.startTime(), token.arrivalTime())
              .merge(findLastStamp(List.of(target))));
    }
    return result;
  }

  public RequestStamp findLastStamp(List<String> targets) {
    return targets.stream()
        .flatMap(target -> records.find(createKey(target), RequestStamp.class).stream())
        .reduce(RequestStamp.NONE, RequestStamp::merge);
  }

  private Key createKey(String target) {
    return table.add(ContentHash.of(target));
  }
}
