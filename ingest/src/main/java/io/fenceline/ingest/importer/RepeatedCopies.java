package io.fenceline.ingest.importer;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored revisions whose copied values a skipped row has repeated. That row either stated those
 * values, or came from an export, so it is unknown whether a late older vintage changes them.
 * Belongs to one import attempt. Thread-safe.
 */
final class RepeatedCopies {
  private static final String NAMESPACE = "repeated-copies";
  private static final int MAX_HASH_COUNT = 1_024;
  private static final int MAX_ENTRY_HASH_COUNT = 16 * MAX_HASH_COUNT;

  /**
   * What one import has skipped. It lasts while the dataset has the first {@code rowCount} rows of
   * {@code generation}, so a revert drops it, and undoing that revert restores it.
   *
   * @param hashes empty if they were too many. It then covers every ordinal below {@code rowCount}
   */
  record Mark(int generation, long rowCount, Set<String> hashes) {}

  /** The stored form. */
  private record Entry(List<Mark> marks) {}

  private final Supplier<List<Mark>> listCurrentMarks;
  private final Set<String> newHashes = ConcurrentHashMap.newKeySet();
  private volatile @Nullable List<Mark> currentMarks;

  RepeatedCopies(Supplier<List<Mark>> listCurrentMarks) {
    this.listCurrentMarks = listCurrentMarks;
  }

  /** Before feature level 0.7, a revert drops no mark. */
  static RepeatedCopies open(CatalogClient catalog, String dataset, boolean isUpgraded) {
    return new RepeatedCopies(() -> {
      Map<Integer, Long> rowCounts = new HashMap<>();
      return decodeMarks(catalog.findEntry(NAMESPACE, dataset)).stream()
          .filter(mark ->
              !isUpgraded
                  || mark.rowCount()
                      <= rowCounts.computeIfAbsent(
                          mark.generation(),
                          generation ->
                              catalog.call(
                                  new CatalogQuery.CountRetainedRows(dataset, generation))))
          .toList();
    });
  }

  void addVersion(RowVersion repeated) {
    if (!repeated.isStored() || !containsVersion(repeated)) {
      newHashes.add(hashVersion(repeated));
    }
  }

  boolean containsVersion(RowVersion stored) {
    if (newHashes.size() > MAX_HASH_COUNT) {
      return true;
    }
    String hash = hashVersion(stored);
    return newHashes.contains(hash)
        || getCurrentMarks().stream()
            .anyMatch(mark ->
                mark.hashes().isEmpty()
                    ? stored.getOrdinal() < mark.rowCount()
                    : mark.hashes().contains(hash));
  }

  /** Returns {@code marks} with that of this import, if it has one. */
  List<Mark> appendMark(List<Mark> marks, int generation, long rowCount) {
    if (newHashes.isEmpty()) {
      return marks;
    }
    boolean hasRoom =
        newHashes.size() <= MAX_HASH_COUNT
            && marks.stream().mapToInt(mark -> mark.hashes().size()).sum() < MAX_ENTRY_HASH_COUNT;
    var mark = new Mark(generation, rowCount, hasRoom ? new TreeSet<>(newHashes) : Set.of());
    return Stream.concat(marks.stream(), Stream.of(mark)).toList();
  }

  /** Precedes the import's commit. A mark without that commit can only cause a refusal. */
  void storeMark(IngestContext context, DatasetInfo dataset, boolean hasNewRows) {
    // A revert that drops the import's own rows drops its mark too.
    long rowCount = dataset.statistics().rowCount() + (hasNewRows ? 1 : 0);
    while (!newHashes.isEmpty()) {
      Optional<RegistryEntry> stored = context.catalog().findEntry(NAMESPACE, dataset.name());
      try {
        context.callUnfenced(
            new PutEntry(
                NAMESPACE,
                dataset.name(),
                Codec.encode(
                    new Entry(appendMark(decodeMarks(stored), dataset.generation(), rowCount))),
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

  private List<Mark> getCurrentMarks() {
    List<Mark> marks = currentMarks;
    if (marks == null) {
      marks = listCurrentMarks.get();
      currentMarks = marks;
    }
    return marks;
  }

  private static List<Mark> decodeMarks(Optional<RegistryEntry> entry) {
    return entry.map(each -> each.decodeValue(Entry.class).marks()).orElse(List.of());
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
