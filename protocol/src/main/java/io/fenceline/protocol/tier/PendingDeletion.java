package io.fenceline.protocol.tier;

/**
 * A dead object that waits for the deletion delay.
 *
 * @param bucketTime the start of that delay, by the bucket's clock
 */
public record PendingDeletion(long fenceToken, long bucketTime) {}
