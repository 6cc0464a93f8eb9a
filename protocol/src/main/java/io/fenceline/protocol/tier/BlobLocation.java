package io.fenceline.protocol.tier;

import io.fenceline.core.BlobRef;

/** A committed blob, and the offset of its content in an object. */
public record BlobLocation(BlobRef blob, ObjectId objectId, int offset) {}
