package io.fenceline.client.datasets;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dataset, now or in a snapshot.
 *
 * @param rowCount the number of record versions
 * @param frontier the as-of time up to which its views are fixed; null if it was never sealed or
 *     opened
 * @param assumedKnownDelay set if an import derived known times from event times with this delay
 * @param access null in a snapshot
 * @param sealedFrontier the known time up to which its source is complete, and up to which it can
 *     be read as stated; null if it was never sealed or fed
 */
public record Dataset(
    String name,
    ContentHash datasetId,
    List<Schema.Column> columns,
    long rowCount,
    boolean isLive,
    @Nullable Instant frontier,
    @Nullable Instant minEventTime,
    @Nullable Instant maxEventTime,
    @Nullable Duration assumedKnownDelay,
    DatasetApi.@Nullable Access access,
    @Nullable Instant sealedFrontier) {}
