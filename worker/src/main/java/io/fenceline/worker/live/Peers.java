package io.fenceline.worker.live;

import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Transport;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.util.List;
import java.util.function.Supplier;

/** The workers that can host partitions. */
record Peers(NodeInfo local, Transport transport, Supplier<List<NodeStatus>> workers) {
  /** Returns at least one worker, in the order in which all workers choose a partition's hosts. */
  List<NodeInfo> rankWorkers(PartitionId partition) {
    List<NodeInfo> ranked =
        partition.rankHosts(
            workers.get().stream()
                .filter(worker -> worker.isUp() && !worker.isDraining())
                .map(NodeStatus::node)
                .toList());
    if (ranked.stream().noneMatch(worker -> worker.nodeId().equals(local.nodeId()))) {
      ranked.add(local);
    }
    return ranked;
  }
}
