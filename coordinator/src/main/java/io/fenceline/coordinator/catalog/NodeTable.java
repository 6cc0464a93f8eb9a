package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.HeartbeatReply;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The durable list of the cluster's nodes. Confined to its state machine. */
final class NodeTable {
  record Registration(NodeInfo node, boolean isDraining) {}

  private final RecordStore records;
  private final Map<NodeId, Registration> registrations = new TreeMap<>();
  private final Map<NodeId, Address> coordinatorAddresses = new TreeMap<>();

  NodeTable(RecordStore records) {
    this.records = records;
    records.listPrefix(CatalogKeys.NODES, Registration.class).forEach(this::indexRegistration);
  }

  Optional<Registration> findNode(NodeId nodeId) {
    return Optional.ofNullable(registrations.get(nodeId));
  }

  List<Registration> listNodes() {
    return List.copyOf(registrations.values());
  }

  HeartbeatReply registerNode(NodeInfo node, LogTime now) {
    boolean isDraining = findNode(node.nodeId()).filter(Registration::isDraining).isPresent();
    saveRegistration(new Registration(node, isDraining));
    return createReply(isDraining, now);
  }

  HeartbeatReply createReply(boolean isDraining, LogTime now) {
    return new HeartbeatReply(
        isDraining,
        List.copyOf(coordinatorAddresses.values()),
        now.wallNanos(),
        now.policy().isAtLeast(FeatureLevel.RELEASE_0_7) ? now.policy().featureLevel() : 0);
  }

  Ack setDraining(NodeId nodeId, boolean isDraining) {
    Registration registration =
        findNode(nodeId)
            .orElseThrow(() ->
                new FencelineException(ErrorCode.NOT_FOUND, "The cluster has no node " + nodeId));
    saveRegistration(new Registration(registration.node(), isDraining));
    return Ack.INSTANCE;
  }

  Ack unregisterNode(NodeId nodeId) {
    registrations.remove(nodeId);
    coordinatorAddresses.remove(nodeId);
    records.delete(CatalogKeys.NODES.add(nodeId.name()));
    return Ack.INSTANCE;
  }

  private void saveRegistration(Registration registration) {
    indexRegistration(registration);
    records.put(CatalogKeys.NODES.add(registration.node().nodeId().name()), registration);
  }

  private void indexRegistration(Registration registration) {
    NodeInfo node = registration.node();
    registrations.put(node.nodeId(), registration);
    if (node.role() == NodeRole.COORDINATOR) {
      coordinatorAddresses.put(node.nodeId(), node.address());
    }
  }
}
