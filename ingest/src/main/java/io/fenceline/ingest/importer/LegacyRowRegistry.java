package io.fenceline.ingest.importer;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records the {@link LegacyRows} of all datasets, once for a cluster, before this release adds
 * rows. Thread-safe.
 */
public final class LegacyRowRegistry {
  private static final String NAMESPACE = "legacy-rows";

  /** Written after the entries of all datasets. */
  private static final String COMPLETION_KEY = "*";

  /** The greatest margin by which release 0.4.0 deferred a row past the frontier. */
  private static final long MAX_MARGIN_NANOS = 4_096 * Times.SECOND;

  /** The stored form. Without a hold at the upgrade, its range of deferred times is empty. */
  private record Entry(long rowCount, long historyFrontier, long maxDeferredTime) {
    static Entry create(long rowCount, @Nullable LiveHold hold, long now) {
      if (hold == null) {
        return new Entry(rowCount, Long.MAX_VALUE, Long.MIN_VALUE);
      }
      return new Entry(
          rowCount,
          hold.historyFrontier(),
          hold.holdTime() == null ? Math.min(now, hold.releaseFrontier() + MAX_MARGIN_NANOS) : now);
    }
  }

  private final IngestContext context;
  private final Map<ContentHash, Long> rowCountsById = new ConcurrentHashMap<>();
  private volatile boolean isComplete;
  private volatile boolean hasCheckedUpgrade;

  public LegacyRowRegistry(IngestContext context) {
    this.context = context;
  }

  /** Runs at a gateway's start, before a feed can add rows. */
  public void recordAfterUpgrade() {
    if (!hasCheckedUpgrade && !listSeals().isEmpty()) {
      recordDatasets();
    }
    hasCheckedUpgrade = true;
  }

  public void recordDatasets() {
    if (isRecorded()) {
      return;
    }
    List<DatasetSeal> seals = listSeals();
    Map<String, LiveHold> holds =
        context.catalog().call(new CatalogQuery.ListLiveHolds()).stream()
            .collect(Collectors.toMap(LiveHold::datasetName, hold -> hold));
    long now = context.catalog().call(new CatalogQuery.GetLogTime());
    // Otherwise, no gateway added rows before those queries.
    if (isRecorded()) {
      return;
    }
    for (DatasetSeal seal : seals) {
      String name = seal.current().name();
      long rowCount = seal.current().statistics().rowCount();
      putIfAbsent(name, Codec.encode(Entry.create(rowCount, holds.get(name), now)));
    }
    putIfAbsent(COMPLETION_KEY, new byte[0]);
  }

  /** Returns the ordinal below which a release before 0.5.0 can have stored the dataset's rows. */
  public long getRowCount(DatasetInfo dataset) {
    Long rowCount = rowCountsById.get(dataset.datasetId());
    if (rowCount == null) {
      rowCount = findEntry(dataset.name()).map(entry -> countRows(dataset, entry)).orElse(0L);
      rowCountsById.put(dataset.datasetId(), rowCount);
    }
    return rowCount;
  }

  /** The entry counts only the generation that was current at the upgrade. */
  private long countRows(DatasetInfo dataset, Entry entry) {
    return Math.max(
        entry.rowCount(),
        context.catalog().call(new CatalogQuery.CountRestoredLegacyRows(dataset.datasetId())));
  }

  private Optional<Entry> findEntry(String dataset) {
    recordDatasets();
    return context
        .catalog()
        .findEntry(NAMESPACE, dataset)
        .map(stored -> Codec.decode(stored.value(), Entry.class));
  }

  LegacyRows getRows(DatasetInfo dataset) {
    boolean hasDeferredExports = dataset.statistics().hasDeferredRows();
    return findEntry(dataset.name())
        .map(entry ->
            new LegacyRows(
                countRows(dataset, entry),
                context.catalog().call(new CatalogQuery.MayHaveLostHold(dataset.name()))
                    ? Long.MAX_VALUE
                    : entry.maxDeferredTime(),
                hasDeferredExports))
        .orElse(new LegacyRows(0, Long.MIN_VALUE, hasDeferredExports));
  }

  private boolean isRecorded() {
    if (!isComplete && context.catalog().findEntry(NAMESPACE, COMPLETION_KEY).isPresent()) {
      isComplete = true;
    }
    return isComplete;
  }

  private List<DatasetSeal> listSeals() {
    return context.catalog().call(new CatalogQuery.ListSeals());
  }

  private void putIfAbsent(String key, byte[] value) {
    try {
      context.callUnfenced(
          new CatalogCommand.PutEntry(
              NAMESPACE, key, value, RegistryEntry.ABSENT, ThreadLocalRandom.current().nextLong()));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
        throw e;
      }
    }
  }
}
