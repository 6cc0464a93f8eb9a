package io.fenceline.protocol.tier;

import io.fenceline.transport.Address;
import io.fenceline.transport.Request;

/**
 * Asks whether a coordinator or store runs on the directory that it claimed for {@code bucketPath}.
 * It implies that {@code sender} does not.
 */
public record HasOriginalClaim(String bucketPath, Address sender) implements Request<Boolean> {}
