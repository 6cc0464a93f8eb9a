package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogCommand.RecordSubmission;
import io.fenceline.protocol.catalog.CatalogQuery.ListEntries;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.KeySetVersion;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.SubmissionHistory;
import io.fenceline.protocol.catalog.VersionedValues;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogPolicy.CatalogLimits;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Small named values with compare-and-set. Confined to its state machine. */
final class Registry {

  /** Values can be large, so a page grows in small steps. It divides the page size. */
  private static final int ENTRIES_PER_READ = 4;

  /** {@code requestIds} are those of the last writes, oldest first. */
  private record StoredEntry(RegistryEntry entry, List<Long> requestIds) {}

  private final RecordStore records;

  Registry(RecordStore records) {
    this.records = records;
  }

  RegistryEntry getEntry(String namespace, String key) {
    return findEntry(namespace, key)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND, "There is no entry '%s' in %s".formatted(key, namespace)));
  }

  List<RegistryEntry> listEntries(ListEntries request) {
    Key prefix = CatalogKeys.REGISTRY.add(request.namespace()).addTextPrefix(request.keyPrefix());
    String afterKey = request.afterKey();
    Key fromKey =
        afterKey == null ? prefix : createKey(request.namespace(), afterKey).getPrefixEnd();
    List<RegistryEntry> page = new ArrayList<>();
    while (true) {
      List<StoredEntry> entries =
          records.listRange(fromKey, prefix.getPrefixEnd(), ENTRIES_PER_READ, StoredEntry.class);
      entries.forEach(stored -> page.add(stored.entry()));
      if (entries.size() < ENTRIES_PER_READ || ListEntries.isFullPage(page)) {
        return page;
      }
      fromKey = createKey(request.namespace(), page.getLast().key()).getPrefixEnd();
    }
  }

  /** Throws if {@link #putEntry} would. */
  void checkEntry(PutEntry request, CatalogLimits limits) {
    var _ = prepareEntry(request, limits);
  }

  RegistryEntry putEntry(PutEntry request, CatalogLimits limits) {
    return storeEntry(request, prepareEntry(request, limits));
  }

  Ack recordSubmission(RecordSubmission request, CatalogLimits limits) {
    CatalogKeys.checkName("name", request.nameKey());
    RegistryEntry lastVersion = request.lastVersion();
    if (lastVersion != null
        && findEntry(FenceTargets.FLOW_VERSIONS, lastVersion.key())
            .filter(stored -> Arrays.equals(stored.value(), lastVersion.value()))
            .isEmpty()) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "The flow version '%s' has been lost".formatted(lastVersion.key()));
    }
    putEntries(request.entries(), limits);
    addSubmission(request);
    return Ack.INSTANCE;
  }

  Ack putEntries(List<PutEntry> puts, CatalogLimits limits) {
    List<StoredEntry> entries = puts.stream().map(put -> prepareEntry(put, limits)).toList();
    for (int index = 0; index < entries.size(); index++) {
      storeEntry(puts.get(index), entries.get(index));
    }
    return Ack.INSTANCE;
  }

  private void addSubmission(RecordSubmission request) {
    Optional<RegistryEntry> stored = findEntry(SubmissionHistory.NAMESPACE, request.nameKey());
    SubmissionHistory history = SubmissionHistory.decode(stored, request.defaultSubmitTime());
    if (request.isRepeat() && history.hasReached(request.submission(), request.submitTime())) {
      return;
    }
    var entry =
        new RegistryEntry(
            request.nameKey(),
            stored.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT) + 1,
            VersionedValues.encode(history.addEntry(request.submission(), request.submitTime())));
    records.put(
        createKey(SubmissionHistory.NAMESPACE, entry.key()), new StoredEntry(entry, List.of()));
  }

  private Optional<RegistryEntry> findEntry(String namespace, String key) {
    return records.find(createKey(namespace, key), StoredEntry.class).map(StoredEntry::entry);
  }

  /** Returns the entry as it is after {@code request}, or throws. It changes nothing. */
  private StoredEntry prepareEntry(PutEntry request, CatalogLimits limits) {
    checkLimits(request, limits);
    Optional<StoredEntry> stored =
        records.find(createKey(request.namespace(), request.key()), StoredEntry.class);
    List<Long> requestIds = new ArrayList<>(stored.map(StoredEntry::requestIds).orElse(List.of()));
    if (requestIds.contains(request.requestId())) {
      return stored.orElseThrow();
    }
    long version = stored.map(existing -> existing.entry().version()).orElse(RegistryEntry.ABSENT);
    if (request.expectedVersion() != RegistryEntry.ANY_VERSION
        && request.expectedVersion() != version) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Entry '%s' in %s has version %d; expected %d"
              .formatted(request.key(), request.namespace(), version, request.expectedVersion()));
    }
    requestIds.add(request.requestId());
    while (requestIds.size() > limits.retainedRequestCount()) {
      requestIds.removeFirst();
    }
    return new StoredEntry(
        new RegistryEntry(request.key(), version + 1, request.value()), requestIds);
  }

  private RegistryEntry storeEntry(PutEntry request, StoredEntry stored) {
    records.put(createKey(request.namespace(), request.key()), stored);
    return stored.entry();
  }

  /** Runs {@code commit} if the dataset's key set has the {@code expected} version. */
  <R> R commitKeys(
      String datasetName, @Nullable KeySetVersion expected, LogTime time, Supplier<R> commit) {
    if (expected == null || !time.policy().checksKeySetVersion()) {
      return commit.get();
    }
    Key key = createKey(KeySetVersion.NAMESPACE, datasetName);
    StoredEntry stored =
        records
            .find(key, StoredEntry.class)
            .filter(each -> each.entry().version() == expected.version())
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.SEQUENCE_CONFLICT,
                    "The keys of dataset '%s' changed after version=%d"
                        .formatted(datasetName, expected.version())));
    R result = commit.get();
    if (expected.isAdvanced()) {
      var entry = new RegistryEntry(datasetName, expected.version() + 1, stored.entry().value());
      records.put(key, new StoredEntry(entry, stored.requestIds()));
    }
    return result;
  }

  Ack deleteEntry(String namespace, String key) {
    records.delete(createKey(namespace, key));
    return Ack.INSTANCE;
  }

  private static void checkLimits(PutEntry request, CatalogLimits limits) {
    CatalogKeys.checkName("namespace", request.namespace());
    CatalogKeys.checkName("name", request.key());
    if (request.value().length > limits.maxEntryByteCount()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Entry '%s' has %d bytes; the limit is %d"
              .formatted(request.key(), request.value().length, limits.maxEntryByteCount()));
    }
  }

  private static Key createKey(String namespace, String key) {
    return CatalogKeys.REGISTRY.add(namespace).add(key);
  }
}
