package io.fenceline.protocol.gate;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;

/** A request that the shard of one run answers. */
public interface RunRequest<R> extends GroupRequest<R> {
  RunId runId();

  @Override
  default GroupId groupId() {
    return runId().getGroupId();
  }
}
