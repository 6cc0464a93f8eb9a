package io.fenceline.protocol.gate;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import java.time.Duration;
import java.util.List;

/** Requests that carry those of many streams to one shard. */
public sealed interface GateBatch {
  /**
   * Waits for up to {@code waitMillis} until any of {@code reads} need not wait, and answers all
   * such reads.
   */
  record ReadRuns(GroupId groupId, List<ReadRun> reads, long waitMillis)
      implements GateBatch, GroupRequest<List<ReadyPage>> {
    @Override
    public Duration getTimeout() {
      return GroupRequest.super.getTimeout().plusMillis(waitMillis);
    }
  }

  /** The answer to the read at {@code index}. */
  record ReadyPage(int index, RunPage page) {}
}
