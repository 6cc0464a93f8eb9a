package io.fenceline.transport;

import io.fenceline.core.NodeId;
import java.util.concurrent.CompletableFuture;

/**
 * The authenticated client of one connection. All requests on it see the same instance.
 *
 * @param closeReason completes when the connection closes
 */
public record Caller(NodeId nodeId, CompletableFuture<String> closeReason) {}
