package io.fenceline.coordinator.raft;

import io.fenceline.coordinator.raft.storage.LogDatabase;
import io.fenceline.coordinator.raft.storage.RaftDirectory;
import io.fenceline.core.TimeSource;
import io.fenceline.rpc.transport.Address;
import io.fenceline.rpc.transport.Transport;
import java.util.List;

/** What the replicas in one process share. {@code founders} are the members of a new group. */
record HostResources(
    Address address,
    List<Address> founders,
    RaftDirectory directory,
    LogDatabase logDatabase,
    Transport transport,
    LeadershipCheck leadershipCheck,
    TimeSource clock) {}
