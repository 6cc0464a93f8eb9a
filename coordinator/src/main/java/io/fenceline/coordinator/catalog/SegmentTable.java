package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The segments of all generations. The older ones of a generation are in {@link SegmentPages}, and
 * the others, its tail, have a record each.
 *
 * <p>Invariant: a generation's segments hold each ordinal below its row count exactly once, so a
 * segment's greatest ordinal identifies it. No command's outcome depends on which segments are
 * packed. Confined to its state machine.
 */
final class SegmentTable {
  /** The selected segments whose greatest ordinal is below {@code endOrdinal}. */
  record Scan(List<SegmentRef> segments, long endOrdinal) {}

  /** A generation's segments below some ordinal, as a later generation shares them. */
  record Prefix(List<SegmentPages.Page> pages, List<SegmentRef> otherSegments) {
    /** Sums these segments and {@code addedSegments}. */
    SegmentTotals sumSegments(List<SegmentRef> addedSegments) {
      return pages.stream()
          .map(SegmentPages.Page::totals)
          .reduce(
              SegmentTotals.of(
                  Stream.concat(otherSegments.stream(), addedSegments.stream())
                      .map(SegmentRef::statistics)
                      .toList()),
              SegmentTotals::addTotals);
    }
  }

  private final RecordStore records;
  private final SegmentPages pages;

  /** Derived from the segments at first use. */
  private final Map<ContentHash, Long> ownByteCountsById = new HashMap<>();

  SegmentTable(RecordStore records) {
    this.records = records;
    pages = new SegmentPages(records);
  }

  /** Examines about {@code maxCount} segments from {@code fromOrdinal} on, skipping other pages. */
  Scan scanSegments(ContentHash datasetId, long fromOrdinal, SegmentFilter filter, int maxCount) {
    List<SegmentRef> selected = new ArrayList<>();
    int remainingCount = maxCount;
    for (SegmentPages.Page page : selectPages(datasetId, fromOrdinal, filter)) {
      List<SegmentEntry> entries = pages.readEntries(datasetId, page);
      selectSegments(entries, fromOrdinal, filter, selected);
      remainingCount -= entries.size();
      if (remainingCount <= 0) {
        return new Scan(selected, page.endOrdinal());
      }
    }
    List<SegmentEntry> tail = listTail(datasetId, fromOrdinal, remainingCount);
    selectSegments(tail, fromOrdinal, filter, selected);
    return new Scan(
        selected, tail.size() < remainingCount ? Long.MAX_VALUE : tail.getLast().getOrdinal() + 1);
  }

  /** Returns the first {@code maxCount} segments from {@code fromOrdinal} on. */
  List<SegmentRef> listSegments(ContentHash datasetId, long fromOrdinal, int maxCount) {
    List<SegmentRef> segments = new ArrayList<>();
    for (long next = fromOrdinal; next != Long.MAX_VALUE && segments.size() < maxCount; ) {
      Scan scan = scanSegments(datasetId, next, SegmentFilter.ALL, maxCount - segments.size());
      segments.addAll(scan.segments());
      next = scan.endOrdinal();
    }
    return segments.subList(0, Math.min(maxCount, segments.size()));
  }

  Optional<SegmentEntry> findSegment(ContentHash datasetId, SegmentRef segment) {
    long ordinal = segment.statistics().maxOrdinal();
    return pages
        .findPage(datasetId, ordinal)
        .map(page -> pages.readEntries(datasetId, page).stream())
        .orElseGet(() -> records.find(createKey(datasetId, ordinal), SegmentEntry.class).stream())
        .filter(entry -> entry.segment().equals(segment))
        .findFirst();
  }

  void addSegments(ContentHash datasetId, List<SegmentRef> segments) {
    replaceEntries(datasetId, List.of(), SegmentEntry.listOwnEntries(segments));
  }

  /** Rewrites each page that holds one of the entries once. */
  void replaceEntries(ContentHash datasetId, List<SegmentEntry> removed, List<SegmentEntry> added) {
    ownByteCountsById.remove(datasetId);
    Map<Long, NavigableMap<Long, SegmentEntry>> changedPages = new TreeMap<>();
    for (SegmentEntry entry : removed) {
      findChangedPage(datasetId, entry.getOrdinal(), changedPages)
          .ifPresentOrElse(
              page -> page.remove(entry.getOrdinal()),
              () -> records.delete(createKey(datasetId, entry.getOrdinal())));
    }
    for (SegmentEntry entry : added) {
      findChangedPage(datasetId, entry.getOrdinal(), changedPages)
          .ifPresentOrElse(
              page -> page.put(entry.getOrdinal(), entry),
              () -> records.put(createKey(datasetId, entry.getOrdinal()), entry));
    }
    changedPages.forEach((endOrdinal, entries) ->
        pages.writePage(datasetId, endOrdinal, List.copyOf(entries.values())));
  }

  /** Returns the segments whose ordinals are all below {@code endOrdinal}. */
  Prefix getPrefix(ContentHash datasetId, long endOrdinal) {
    List<SegmentPages.Page> wholePages =
        pages.getRoot(datasetId).values().stream()
            .takeWhile(page -> page.totals().maxOrdinal() < endOrdinal)
            .toList();
    List<SegmentRef> others = new ArrayList<>();
    for (long next = wholePages.isEmpty() ? 0 : wholePages.getLast().endOrdinal();
        next < endOrdinal; ) {
      Scan scan =
          scanSegments(datasetId, next, SegmentFilter.ALL, ReadManifest.MAX_SCANNED_SEGMENT_COUNT);
      scan.segments().stream()
          .filter(segment -> segment.statistics().maxOrdinal() < endOrdinal)
          .forEach(others::add);
      next = scan.endOrdinal();
    }
    return new Prefix(wholePages, others);
  }

  /** Gives a new generation the segments of an earlier one, without copying a page. */
  void inheritSegments(ContentHash datasetId, Prefix prefix) {
    prefix.pages().forEach(page -> pages.addPage(datasetId, page));
    replaceEntries(
        datasetId,
        List.of(),
        prefix.otherSegments().stream().map(segment -> new SegmentEntry(segment, true)).toList());
  }

  /** Counts the tail's segments below {@code endOrdinal}, up to {@code maxCount}. */
  int countTailSegments(ContentHash datasetId, long endOrdinal, int maxCount) {
    return records.countRange(
        createKey(datasetId, pages.getTailOrdinal(datasetId)),
        createKey(datasetId, endOrdinal),
        maxCount);
  }

  /** Moves the first segments of the tail into pages. */
  Ack packSegments(CatalogEntry.PackSegments command) {
    ContentHash datasetId = command.datasetId();
    listTail(datasetId, 0, command.pageCount() * command.pageSegmentCount()).stream()
        .gather(Gatherers.windowFixed(command.pageSegmentCount()))
        .forEach(entries -> {
          entries.forEach(entry -> records.delete(createKey(datasetId, entry.getOrdinal())));
          pages.writePage(datasetId, entries.getLast().getOrdinal() + 1, entries);
        });
    return Ack.INSTANCE;
  }

  /** Returns the size of the segments that no earlier generation references. */
  long countOwnBytes(ContentHash datasetId) {
    return ownByteCountsById.computeIfAbsent(
        datasetId,
        _ ->
            SegmentEntry.countOwnBytes(listTail(datasetId, 0, Integer.MAX_VALUE))
                + pages.getRoot(datasetId).values().stream()
                    .filter(page -> page.writerId().equals(datasetId))
                    .mapToLong(SegmentPages.Page::ownByteCount)
                    .sum());
  }

  private List<SegmentPages.Page> selectPages(
      ContentHash datasetId, long fromOrdinal, SegmentFilter filter) {
    NavigableMap<Long, SegmentPages.Page> root = pages.getRoot(datasetId);
    if (filter.sampledPageCount() == 0) {
      return root.tailMap(fromOrdinal, false).values().stream()
          .filter(page -> page.canMatch(filter))
          .toList();
    }
    List<SegmentPages.Page> all =
        root.values().stream().filter(page -> page.canMatch(filter)).toList();
    int count = Math.min(all.size(), filter.sampledPageCount());
    return IntStream.range(0, count)
        .mapToObj(index -> all.get((int) ((long) index * all.size() / count)))
        .filter(page -> page.endOrdinal() > fromOrdinal)
        .toList();
  }

  private static void selectSegments(
      List<SegmentEntry> entries, long fromOrdinal, SegmentFilter filter, List<SegmentRef> target) {
    for (SegmentEntry entry : entries) {
      if (entry.getOrdinal() >= fromOrdinal
          && filter.includesSegment(entry.segment().statistics())) {
        target.add(entry.segment());
      }
    }
  }

  /** Starts after the pages, because the deleted records of packed segments are slow to skip. */
  private List<SegmentEntry> listTail(ContentHash datasetId, long fromOrdinal, int maxCount) {
    return records.listRange(
        createKey(datasetId, Math.max(fromOrdinal, pages.getTailOrdinal(datasetId))),
        CatalogKeys.SEGMENTS.add(datasetId).getPrefixEnd(),
        maxCount,
        SegmentEntry.class);
  }

  private Optional<NavigableMap<Long, SegmentEntry>> findChangedPage(
      ContentHash datasetId,
      long ordinal,
      Map<Long, NavigableMap<Long, SegmentEntry>> changedPages) {
    return pages
        .findPage(datasetId, ordinal)
        .map(page ->
            changedPages.computeIfAbsent(
                page.endOrdinal(),
                _ -> {
                  NavigableMap<Long, SegmentEntry> entries = new TreeMap<>();
                  pages
                      .readEntries(datasetId, page)
                      .forEach(entry -> entries.put(entry.getOrdinal(), entry));
                  return entries;
                }));
  }

  private static Key createKey(ContentHash datasetId, long ordinal) {
    return CatalogKeys.SEGMENTS.add(datasetId).add(ordinal);
  }
}
