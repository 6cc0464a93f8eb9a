package io.fenceline.ingest.importer;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Records the {@link LegacyRows} of all datasets, once for a cluster, before this release adds
 * rows. Thread-safe.
 */
public final class LegacyRowRegistry {
  private static final String NAMESPACE = "legacy-rows";

  /** Written after the entries of all datasets. */
  private static final String COMPLETION_KEY = "*";

  private final IngestContext context;
  private volatile boolean isComplete;
  private volatile boolean hasCheckedUpgrade;

  public LegacyRowRegistry(IngestContext context) {
    this.context = context;
  }

  /** Runs at a gateway's start, before a new stream can replace an earlier release's hold. */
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
      putIfAbsent(name, Codec.encode(LegacyRows.create(rowCount, holds.get(name), now)));
    }
    putIfAbsent(COMPLETION_KEY, new byte[0]);
  }

  LegacyRows getRows(String dataset) {
    recordDatasets();
    return context
        .catalog()
        .findEntry(NAMESPACE, dataset)
        .map(entry -> Codec.decode(entry.value(), LegacyRows.class))
        .orElse(LegacyRows.NONE);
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
