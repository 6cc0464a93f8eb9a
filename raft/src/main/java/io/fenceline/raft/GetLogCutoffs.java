package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.raft.state.LogCutoffs;

/** Asks a group's leader for its {@link LogCutoffs}. */
public record GetLogCutoffs(GroupId groupId) implements GroupRequest<LogCutoffs> {}
