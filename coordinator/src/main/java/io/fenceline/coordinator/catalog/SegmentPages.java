package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The packed part of each generation's manifest: a root that lists pages with their bounds, and the
 * pages' entries.
 *
 * <p>Invariant: only the generation that wrote a page changes it, and only while it is current. So
 * later generations can share the page. Confined to its state machine.
 */
final class SegmentPages {
  private static final int MAX_CACHED_ROOT_COUNT = 256;
  private static final int MAX_CACHED_PAGE_COUNT = 64;

  /**
   * Stands for the segments whose greatest ordinal is below {@code endOrdinal}, and not below that
   * of the previous page.
   *
   * @param writerId the generation that wrote the page
   * @param ownByteCount the size of the segments that the writer did not inherit
   */
  record Page(ContentHash writerId, long endOrdinal, SegmentTotals totals, long ownByteCount) {
    boolean canMatch(SegmentFilter filter) {
      DatasetStatistics bounds = totals.statistics();
      return filter.overlapsOrdinals(totals.minOrdinal(), totals.maxOrdinal())
          && filter.overlapsTimes(
              bounds.minEventTime(), bounds.maxEventTime(), bounds.maxKnownTime());
    }
  }

  private record Entries(List<SegmentEntry> entries) {}

  private final RecordStore records;
  private final Cache<ContentHash, NavigableMap<Long, Page>> roots =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_ROOT_COUNT).build();
  private final Cache<Key, Entries> decodedPages =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_PAGE_COUNT).build();

  SegmentPages(RecordStore records) {
    this.records = records;
  }

  /** Returns a generation's pages by their end ordinal. The caller must not modify the map. */
  NavigableMap<Long, Page> getRoot(ContentHash datasetId) {
    return roots.get(
        datasetId,
        _ -> {
          NavigableMap<Long, Page> root = new TreeMap<>();
          records.scanPrefix(
              CatalogKeys.MANIFEST_ROOTS.add(datasetId),
              Page.class,
              page -> root.put(page.endOrdinal(), page));
          return root;
        });
  }

  /** Returns the page for a segment's greatest ordinal, or nothing if that is in the tail. */
  Optional<Page> findPage(ContentHash datasetId, long ordinal) {
    return Optional.ofNullable(getRoot(datasetId).higherEntry(ordinal)).map(Map.Entry::getValue);
  }

  long getTailOrdinal(ContentHash datasetId) {
    NavigableMap<Long, Page> root = getRoot(datasetId);
    return root.isEmpty() ? 0 : root.lastKey();
  }

  List<SegmentEntry> readEntries(ContentHash datasetId, Page page) {
    List<SegmentEntry> entries =
        decodedPages
            .get(
                createContentKey(page.writerId(), page.endOrdinal()),
                key -> records.find(key, Entries.class).orElseThrow())
            .entries();
    return page.writerId().equals(datasetId)
        ? entries
        : entries.stream().map(entry -> new SegmentEntry(entry.segment(), true)).toList();
  }

  /** Creates or replaces a page, or deletes it if {@code entries} is empty. */
  void writePage(ContentHash datasetId, long endOrdinal, List<SegmentEntry> entries) {
    Key contentKey = createContentKey(datasetId, endOrdinal);
    decodedPages.invalidate(contentKey);
    if (entries.isEmpty()) {
      getRoot(datasetId).remove(endOrdinal);
      records.delete(createRootKey(datasetId, endOrdinal));
      records.delete(contentKey);
      return;
    }
    records.put(contentKey, new Entries(entries));
    SegmentTotals totals =
        SegmentTotals.of(entries.stream().map(entry -> entry.segment().statistics()).toList());
    addPage(
        datasetId, new Page(datasetId, endOrdinal, totals, SegmentEntry.countOwnBytes(entries)));
  }

  void addPage(ContentHash datasetId, Page page) {
    getRoot(datasetId).put(page.endOrdinal(), page);
    records.put(createRootKey(datasetId, page.endOrdinal()), page);
  }

  private static Key createRootKey(ContentHash datasetId, long endOrdinal) {
    return CatalogKeys.MANIFEST_ROOTS.add(datasetId).add(endOrdinal);
  }

  private static Key createContentKey(ContentHash writerId, long endOrdinal) {
    return CatalogKeys.MANIFEST_PAGES.add(writerId).add(endOrdinal);
  }
}
