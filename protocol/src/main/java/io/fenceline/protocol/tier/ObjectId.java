package io.fenceline.protocol.tier;

import io.fenceline.core.GroupId;

/**
 * Names an object of the bucket by the lease under which it was written, so no two writers share
 * one.
 *
 * @param namespace separates the group's objects from those of other clusters, restored ones
 *     included
 */
public record ObjectId(GroupId groupId, String namespace, long fenceToken) {}
