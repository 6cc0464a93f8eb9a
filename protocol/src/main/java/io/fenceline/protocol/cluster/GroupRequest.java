package io.fenceline.protocol.cluster;

import io.fenceline.core.GroupId;
import io.fenceline.transport.Request;

/**
 * A request that the leader of a Raft group answers; other coordinators fail it with {@code
 * NOT_LEADER}. {@link GroupClient} repeats it after an unknown outcome, so it must be idempotent.
 */
public interface GroupRequest<R> extends Request<R> {
  GroupId groupId();
}
