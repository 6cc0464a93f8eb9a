package io.fenceline.raft;

import io.fenceline.core.TimeSource;
import io.fenceline.raft.storage.LogDatabase;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.StoredHistoryId;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.util.List;

/** What the replicas in one process share. {@code founders} are the members of a new group. */
record HostResources(
    Address address,
    List<Address> founders,
    RaftDirectory directory,
    LogDatabase logDatabase,
    Transport transport,
    LeadershipCheck leadershipCheck,
    SoleVoterPolicy soleVoterPolicy,
    StoredHistoryId historyId,
    TimeSource clock) {}
