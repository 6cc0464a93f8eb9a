package io.fenceline.ingest.importer;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored revisions whose copied values a skipped row has repeated. That row either stated those
 * values, or came from an export, so it is unknown whether a late older vintage changes them.
 * Belongs to one import attempt. Thread-safe.
 */
final class RepeatedCopies {
  private static final String NAMESPACE = "repeated-copies";
  private static final int MAX_HASH_COUNT = 1_024;

  /**
   * The stored form.
   *
   * @param rowCount every revision below this ordinal counts too. It bounds {@code hashes}
   */
  record Entry(Set<String> hashes, long rowCount) {
    static final Entry EMPTY = new Entry(Set.of(), 0);
  }

  private final Supplier<Entry> readEntry;
  private final Set<String> newHashes = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Entry storedEntry;

  RepeatedCopies(Supplier<Entry> readEntry) {
    this.readEntry = readEntry;
  }

  static RepeatedCopies open(CatalogClient catalog, String dataset) {
    return new RepeatedCopies(() -> decodeEntry(catalog.findEntry(NAMESPACE, dataset)));
  }

  void addVersion(RowVersion version) {
    if (newHashes.size() <= MAX_HASH_COUNT) {
      newHashes.add(hashVersion(version));
    }
  }

  boolean containsVersion(RowVersion stored) {
    Entry entry = getStoredEntry();
    String hash = hashVersion(stored);
    return stored.getOrdinal() < entry.rowCount()
        || entry.hashes().contains(hash)
        || newHashes.contains(hash)
        || newHashes.size() > MAX_HASH_COUNT;
  }

  /** Adds this import's versions to {@code entry}, for a dataset of {@code rowCount} rows. */
  Entry extendEntry(Entry entry, long rowCount) {
    Set<String> hashes = new TreeSet<>(entry.hashes());
    hashes.addAll(newHashes);
    return hashes.size() > MAX_HASH_COUNT
        ? new Entry(Set.of(), Math.max(entry.rowCount(), rowCount))
        : new Entry(hashes, entry.rowCount());
  }

  /** Precedes the import's commit. An entry without that commit can only cause a refusal. */
  void storeVersions(IngestContext context, String dataset, long rowCount) {
    while (!newHashes.isEmpty()) {
      Optional<RegistryEntry> stored = context.catalog().findEntry(NAMESPACE, dataset);
      try {
        context.callUnfenced(
            new PutEntry(
                NAMESPACE,
                dataset,
                Codec.encode(extendEntry(decodeEntry(stored), rowCount)),
                stored.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT),
                CatalogClient.createRequestId()));
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  private Entry getStoredEntry() {
    Entry entry = storedEntry;
    if (entry == null) {
      entry = readEntry.get();
      storedEntry = entry;
    }
    return entry;
  }

  private static Entry decodeEntry(Optional<RegistryEntry> entry) {
    return entry.map(each -> each.decodeValue(Entry.class)).orElse(Entry.EMPTY);
  }

  private static String hashVersion(RowVersion version) {
    String identity =
        "%d %d %d %s"
            .formatted(
                version.getEventTime(),
                version.getRecordId(),
                version.sourceKnownTime(),
                version.batch().getKey(version.row()));
    return ContentHash.of(identity).toString().substring(0, 2 * Long.BYTES);
  }
}
