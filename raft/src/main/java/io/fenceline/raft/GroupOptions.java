package io.fenceline.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.fenceline.raft.storage.VerifyingSnapshotStorage;
import java.nio.file.Path;

/** JRaft's settings for one group; journal/raft-adapter.md gives the reasons. */
final class GroupOptions extends NodeOptions {
  // These timers are only the fallback: GroupSupervisor detects a lost leader sooner and cheaper.
  private static final int ELECTION_TIMEOUT_MILLIS = 3_000;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 1_000;

  private final RaftEndpoint endpoint;
  private final VerifyingSnapshotStorage snapshots;

  GroupOptions(
      RaftEndpoint endpoint, LogStorage log, RaftMetaStorage meta, Path snapshotDirectory) {
    this.endpoint = endpoint;
    setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    setDisableCli(true);
    setSharedTimerPool(true);
    setSharedSnapshotTimer(true);
    setRpcProcessorThreadPoolSize(6);
    setSnapshotIntervalSecs(600);
    setSnapshotUri(snapshotDirectory.toString());
    snapshots = new VerifyingSnapshotStorage(snapshotDirectory, getRaftOptions());
    setLogUri("shared");
    setRaftMetaUri("shared");
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions options) {
            return log;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return meta;
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return snapshots;
          }
        });
    RaftOptions raft = getRaftOptions();
    raft.setElectionHeartbeatFactor(ELECTION_TIMEOUT_MILLIS / HEARTBEAT_INTERVAL_MILLIS);
    raft.setMaxElectionDelayMs(500);

    raft.setDisruptorBufferSize(4_096);
    raft.setMaxByteCountPerRpc(1 << 20);
    raft.setMaxAppendBufferSize(1 << 20);
    raft.setMaxReplicatorInflightMsgs(32);
    raft.setSyncMeta(true);
  }

  VerifyingSnapshotStorage getSnapshotStorage() {
    return snapshots;
  }

  RaftEndpoint getEndpoint() {
    return endpoint;
  }
}
