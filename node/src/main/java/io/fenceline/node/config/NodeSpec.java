package io.fenceline.node.config;

import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link Topology}.
 *
 * @param httpAddress a gateway's public address; null for the other roles
 */
public record NodeSpec(
    NodeId nodeId,
    NodeRole role,
    Address address,
    @Nullable Address httpAddress,
    String failureDomain) {}
