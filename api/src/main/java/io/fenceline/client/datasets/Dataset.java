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
 * @param frontier the known time up to which it is sealed; null if it has never been sealed
 * @param assumedKnownDelay set if an import derived known times from event times with this delay
 * @param access null in a snapshot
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
    DatasetApi.@Nullable Access access) {}
