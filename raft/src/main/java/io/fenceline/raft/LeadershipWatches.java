package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.MembershipProtocol.WatchLeadership;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Answers the nodes' {@link WatchLeadership} polls. Thread-safe. */
final class LeadershipWatches {
  private List<GroupId> ledGroupIds = List.of();
  private CompletableFuture<List<GroupId>> nextReply = new CompletableFuture<>();
  private long replyNanos;

  LeadershipWatches(long nowNanos) {
    replyNanos = nowNanos;
  }

  synchronized CompletableFuture<List<GroupId>> watchGroups(WatchLeadership request) {
    return isUnchanged(request.knownGroupIds())
        ? nextReply
        : CompletableFuture.completedFuture(ledGroupIds);
  }

  /** Answers all polls if the groups have changed, or the oldest has waited long enough. */
  synchronized void updateGroups(List<GroupId> groupIds, long nowNanos) {
    if (!isUnchanged(groupIds) || nowNanos - replyNanos >= WatchLeadership.MAX_WAIT.toNanos()) {
      ledGroupIds = groupIds;
      replyNanos = nowNanos;
      var _ = nextReply.completeAsync(() -> groupIds, Thread::startVirtualThread);
      nextReply = new CompletableFuture<>();
    }
  }

  private boolean isUnchanged(List<GroupId> groupIds) {
    return Set.copyOf(groupIds).equals(Set.copyOf(ledGroupIds));
  }
}
