package io.fenceline.protocol.tier;

/**
 * A change of the owner of a group's objects, which raises an alert.
 *
 * @param isSuperseded whether a copy has taken them from the group. Otherwise the group took them
 * @param bucketTime by the bucket's clock: a write of the copy's marker, or the group's takeover
 */
public record OwnerChange(boolean isSuperseded, long bucketTime) {}
