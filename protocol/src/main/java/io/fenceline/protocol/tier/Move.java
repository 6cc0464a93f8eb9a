package io.fenceline.protocol.tier;

import io.fenceline.core.BlobRef;
import io.fenceline.protocol.lease.Lease;
import java.util.List;

/** The right to write {@code blobs} into one object. Other movers may have left it none. */
public record Move(Lease lease, ObjectId objectId, List<BlobRef> blobs) {}
