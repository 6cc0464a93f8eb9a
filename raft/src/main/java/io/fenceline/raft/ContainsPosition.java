package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.raft.state.HistoryPosition;

/** Asks a group's leader whether its log has every command up to {@code position}. */
public record ContainsPosition(GroupId groupId, HistoryPosition position)
    implements GroupRequest<Boolean> {}
