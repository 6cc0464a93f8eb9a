package io.fenceline.protocol.tier;

import org.jspecify.annotations.Nullable;

/**
 * A group's owner tokens, which distinguish it from a disk image with the same namespace. Each is
 * the wall time of its log entry, or 0 before the first.
 *
 * @param namespace null until the group's first move
 * @param firstToken the first since the bucket last had no owner marker
 * @param previousToken the last that the bucket is known to have had
 * @param recoveryCount the number of forced recoveries since the first move
 * @param change null unless the group is superseded, or took the objects within the deletion delay
 */
public record OwnerState(
    @Nullable String namespace,
    long firstToken,
    long previousToken,
    long token,
    int recoveryCount,
    @Nullable OwnerChange change) {}
