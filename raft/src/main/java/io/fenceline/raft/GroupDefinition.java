package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.StateMachine;
import java.util.function.Function;

/** A group and the state machine that it replicates. */
public record GroupDefinition<C, M extends StateMachine<C>>(
    GroupId groupId, Class<C> commandType, Function<KeyValueStore, M> machineFactory) {}
