package io.fenceline.protocol.lease;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.GroupRequest;
import java.util.List;

/** Renews all the leases that {@code holder} has in one group, in one log entry. */
public record RenewLeases(GroupId groupId, NodeId holder, List<Long> fenceTokens)
    implements GroupRequest<RenewLeases.Reply> {
  /** The tokens that were not renewed because their leases have ended. */
  public record Reply(List<Long> lostTokens) {}
}
