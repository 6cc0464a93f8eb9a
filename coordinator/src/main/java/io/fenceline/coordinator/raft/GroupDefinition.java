package io.fenceline.coordinator.raft;

import io.fenceline.coordinator.state.KeyValueStore;
import io.fenceline.coordinator.state.StateMachine;
import io.fenceline.core.GroupId;
import java.util.function.Function;

/** A group and the state machine that it replicates. */
public record GroupDefinition<C, M extends StateMachine<C>>(
    GroupId groupId, Class<C> commandType, Function<KeyValueStore, M> machineFactory) {}
