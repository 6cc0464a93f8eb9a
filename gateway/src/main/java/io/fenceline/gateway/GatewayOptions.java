package io.fenceline.gateway;

import io.fenceline.transport.Address;
import java.nio.file.Path;

/**
 * The settings of a gateway.
 *
 * @param httpAddress where the HTTP API listens; port 0 picks a free one. It speaks HTTPS if the
 *     node has TLS files, which any address but loopback requires
 * @param adminTokenFile holds the token of the built-in user {@code admin}, equal on all gateways
 */
public record GatewayOptions(Address httpAddress, Path adminTokenFile) {}
