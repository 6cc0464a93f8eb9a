package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.GateCommand.AcquireEvictionLease;
import io.fenceline.protocol.gate.GateCommand.CompleteExpiry;
import io.fenceline.protocol.gate.GateCommand.EvictRestoredWindows;
import io.fenceline.protocol.gate.GateCommand.EvictWindows;
import io.fenceline.protocol.gate.GateQuery.ListEvictable;
import io.fenceline.protocol.gate.GateQuery.ListExpiredRuns;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunStatus;

/** An eviction's protocol. The windows' values stand for their hashes, so that reads check them. */
final class SimulatedEvictor {
  private final SimulatedProcess process;
  private final SimulatedCluster cluster;

  SimulatedEvictor(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
  }

  void start() {
    process.scheduleRepeatedly(
        2 * Times.SECOND,
        () -> {
          for (int index = 0; index < cluster.shardCount && cluster.isUnderLoad(); index++) {
            cluster.network.callGroup(
                process,
                new ListExpiredRuns(GroupId.ofGateShard(index), process.getWallNanos(), 100),
                runs -> runs.forEach(this::evictRun));
          }
        });
  }

  private void evictRun(RunStatus run) {
    GroupId shard = run.runId().getGroupId();
    cluster.network.callGroup(
        process,
        new ListEvictable(shard, run.flowId(), run.windows(), process.getWallNanos()),
        page -> {
          if (page.publications().isEmpty()) {
            cluster.network.callGroup(
                process,
                new CompleteExpiry(run.runId(), requireNonNull(run.expireTime())),
                _ -> {});
          } else {
            evictPublication(run, process.loop.drawElement(page.publications()));
          }
        });
  }

  private void evictPublication(RunStatus run, Publication publication) {
    if (publication.eviction() != null) {
      cluster.network.callGroup(
          process,
          new EvictRestoredWindows(run.runId().getGroupId(), run.flowId(), publication.windows()),
          _ -> {});
    } else {
      cluster
          .stores
          .findContent(publication.blob())
          .ifPresent(values -> replaceByHashes(run, publication, values));
    }
  }

  private void replaceByHashes(RunStatus run, Publication publication, byte[] hashes) {
    cluster.network.callGroup(
        process,
        new AcquireEvictionLease(run.runId(), process.nodeId),
        lease ->
            cluster.stores.stageBlob(
                process,
                lease.getBlobId(0),
                hashes,
                blob ->
                    cluster.network.callGroup(
                        process,
                        new EvictWindows(lease, run.flowId(), publication.windows(), blob),
                        _ -> {},
                        _ -> {})),
        _ -> {});
  }
}
