package io.fenceline.protocol.catalog;

import io.fenceline.protocol.lease.Lease;
import org.jspecify.annotations.Nullable;

/**
 * A feed producer's durable position.
 *
 * @param lease its last lease, which may have ended; a batch's blob is part {@code sequence} of it
 * @param lastActivityTime when it last appended a batch or was opened
 * @param checkpoint the source position committed with its last batch, such as Kafka offsets
 */
public record ProducerInfo(
    String producerId,
    String sessionId,
    Lease lease,
    long nextSequence,
    long lastActivityTime,
    @Nullable String checkpoint) {}
