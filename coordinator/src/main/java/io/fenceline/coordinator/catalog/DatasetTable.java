package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.StatedTimes;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All generations of all datasets, and the clock that is every live frontier. Confined to its state
 * machine.
 */
final class DatasetTable {
  private static final int MAX_COMPARED_SEGMENT_COUNT = 1_000;

  /** A page of a listing ends once it has this many datasets and columns. */
  static final int PAGE_ELEMENT_COUNT = 20_000;

  private final RecordStore records;
  private final FileTable files;
  private final SegmentTable segments;
  private final PackPlanner packs;
  private final CompactionHistory compactions = new CompactionHistory();
  private final Map<ContentHash, String> namesByGenerationId = new HashMap<>();
  private final Map<ContentHash, ContentHash> generationIdsByStatedId = new HashMap<>();

  /** The current generations, without schemas. Earlier ones are read from the store. */
  private final NavigableMap<String, Dataset> datasetsByName = new TreeMap<>();

  private final Cache<String, Schema> schemas = SchemaCaches.createCache();

  private long now;

  DatasetTable(RecordStore records, FileTable files) {
    this.records = records;
    this.files = files;
    segments = new SegmentTable(records);
    packs = new PackPlanner(segments);
    now = records.find(CatalogKeys.CLOCK, Long.class).orElse(0L);
    records.scanPrefix(CatalogKeys.DATASETS, Dataset.class, this::indexDataset);
  }

  SegmentTable getSegmentTable() {
    return segments;
  }

  PackPlanner getPackPlanner() {
    return packs;
  }

  /** Returns the wall time of the last entry. */
  long getTime() {
    return now;
  }

  void setTime(long wallNanos) {
    now = wallNanos;
    records.put(CatalogKeys.CLOCK, now);
  }

  List<DatasetInfo> listPage(String afterName) {
    List<DatasetInfo> page = new ArrayList<>();
    int elementCount = 0;
    for (Dataset dataset : datasetsByName.tailMap(afterName, false).values()) {
      page.add(loadSchema(dataset).toInfo(getTime()));
      elementCount += 1 + page.getLast().schema().columns().size();
      if (elementCount >= PAGE_ELEMENT_COUNT) {
        break;
      }
    }
    return page;
  }

  /** Returns the current generations, without schemas. */
  Collection<Dataset> listDatasets() {
    return List.copyOf(datasetsByName.values());
  }

  Dataset getDataset(String name) {
    checkExistence(name);
    return findDataset(name).orElseThrow();
  }

  void checkExistence(String name) {
    if (!datasetsByName.containsKey(name)) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "Dataset '%s' does not exist; create it with `import` or `feed send`".formatted(name));
    }
  }

  Optional<Dataset> findDataset(String name) {
    return Optional.ofNullable(datasetsByName.get(name)).map(this::loadSchema);
  }

  boolean hasGeneration(ContentHash datasetId) {
    return namesByGenerationId.containsKey(datasetId);
  }

  /** Returns the generation whose {@link DatasetInfo#toStatedView} has {@code statedId}, if any. */
  Optional<ContentHash> findStatedGenerationId(ContentHash statedId) {
    return Optional.ofNullable(generationIdsByStatedId.get(statedId));
  }

  Dataset getGeneration(ContentHash datasetId) {
    String name = namesByGenerationId.get(datasetId);
    if (name == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, "No dataset has the id " + datasetId);
    }
    Dataset current = Objects.requireNonNull(datasetsByName.get(name));
    return current.datasetId().equals(datasetId) ? loadSchema(current) : readGeneration(datasetId);
  }

  /** Returns the ids of all generations of the datasets that {@code nameFilter} accepts. */
  Map<String, List<ContentHash>> listGenerationIds(Predicate<String> nameFilter) {
    return namesByGenerationId.entrySet().stream()
        .filter(each -> nameFilter.test(each.getValue()))
        .collect(
            Collectors.groupingBy(
                Map.Entry::getValue, Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
  }

  private Dataset loadSchema(Dataset current) {
    return current.withSchema(
        schemas.get(current.name(), _ -> readGeneration(current.datasetId()).content().schema()));
  }

  private Dataset readGeneration(ContentHash datasetId) {
    return records.find(CatalogKeys.DATASETS.add(datasetId), Dataset.class).orElseThrow();
  }

  /** Returns the current generation, or an empty dataset that is not yet saved. */
  Dataset getOrCreateDataset(String name, LogTime time) {
    if (datasetsByName.containsKey(name)) {
      return getDataset(name);
    }
    CatalogKeys.checkName("dataset name", name);
    int maxDatasetCount = time.policy().catalog().maxDatasetCount();
    if (datasetsByName.size() >= maxDatasetCount) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Cannot create dataset '%s': the limit is %d datasets".formatted(name, maxDatasetCount));
    }
    return Dataset.create(name, now);
  }

  DatasetInfo saveDataset(Dataset dataset) {
    records.put(CatalogKeys.DATASETS.add(dataset.datasetId()), dataset);
    indexDataset(dataset);
    return dataset.toInfo(now);
  }

  /** Saves {@code dataset} with the stamped segments {@code added} to its chain. */
  DatasetInfo appendSegments(Dataset dataset, List<SegmentRef> added) {
    DatasetContent content = dataset.content();
    for (SegmentRef segment : added) {
      content = content.addSegment(segment);
    }
    segments.addSegments(dataset.datasetId(), added);
    return saveDataset(dataset.withContent(content));
  }

  /** Applies a compaction, whose least ordinal is {@code minOrdinal}. */
  void replaceSegments(
      Dataset dataset, List<SegmentEntry> removed, List<SegmentRef> added, long minOrdinal) {
    segments.replaceEntries(dataset.datasetId(), removed, SegmentEntry.listOwnEntries(added));
    compactions.addCompaction(
        dataset.datasetId(),
        Stream.concat(removed.stream().map(SegmentEntry::segment), added.stream())
            .mapToLong(segment -> segment.statistics().maxOrdinal())
            .min()
            .orElse(Long.MAX_VALUE));
    packs.addSegments(dataset.datasetId(), added.size(), minOrdinal);
    saveDataset(dataset.countCompaction());
  }

  /**
   * Seals a dataset's current generation for good, and returns a new one with the same segments.
   */
  Dataset startGeneration(String name, long creationTime) {
    Dataset previous = getDataset(name);
    Dataset next = previous.createNextGeneration(creationTime);
    return replaceGeneration(
        next, previous, segments.getPrefix(previous.datasetId(), Long.MAX_VALUE));
  }

  /**
   * As {@link #startGeneration}, with the content, frontiers and some segments of an earlier time.
   * It is live only if {@code target} had a feed.
   */
  Dataset startRevertedGeneration(Dataset source, DatasetInfo target, SegmentTable.Prefix shared) {
    Dataset previous = getDataset(source.name());
    var content =
        new DatasetContent(
            target.schema(),
            target.chainHead(),
            target.statistics(),
            target.assumedKnownDelayNanos(),
            null);
    Dataset next =
        previous
            .createNextGeneration(now)
            .withContent(content)
            .withFrontier(target.frontier(), target.isLive() && !target.stampsImports())
            .withStatedFrontier(target.statedFrontier());
    files.revertOldFiles(previous, next.getRowCount());
    records.put(CatalogKeys.LAST_REVERTS.add(next.name()), (long) next.generation());
    return replaceGeneration(next, source, shared);
  }

  /** Records that the streams of {@code replaced} end as stopped by {@code user}. */
  void recordStreamStop(Dataset replaced, String user) {
    records.put(CatalogKeys.STREAM_STOPS.add(replaced.datasetId()), user);
  }

  List<String> listStreamStops(List<ContentHash> datasetIds) {
    return datasetIds.stream()
        .flatMap(id -> records.find(CatalogKeys.STREAM_STOPS.add(id), String.class).stream())
        .toList();
  }

  boolean isRevertedAfter(String name, int generation) {
    return getLastRevertGeneration(name) > generation;
  }

  /** Returns the generation that the last revert started, or 0. */
  int getLastRevertGeneration(String name) {
    return records.find(CatalogKeys.LAST_REVERTS.add(name), Long.class).orElse(0L).intValue();
  }

  private Dataset replaceGeneration(Dataset next, Dataset source, SegmentTable.Prefix shared) {
    Dataset previous = getDataset(next.name());
    saveDataset(previous.closeFrontier(now));
    saveDataset(next);
    segments.inheritSegments(next.datasetId(), shared);
    files.copyFiles(source, next);
    return next;
  }

  /** Adds the segments that {@code request} asks for to {@code empty}, which has the rest. */
  Manifest readSegments(Dataset dataset, ReadManifest request, Manifest empty) {
    long changedOrdinal =
        request.compactionCount() == null
            ? Long.MAX_VALUE
            : compactions.findFirstChangedOrdinal(dataset, request.compactionCount());
    long start =
        Math.min(
            dataset.getRowCount(),
            Math.max(
                request.filter().fromOrdinal(), Math.min(request.fromOrdinal(), changedOrdinal)));
    if (start == dataset.getRowCount()) {
      return empty;
    }
    SegmentTable.Scan scan =
        segments.scanSegments(
            dataset.datasetId(), start, request.filter(), ReadManifest.MAX_SCANNED_SEGMENT_COUNT);
    return empty.withSegments(
        scan.segments(), start, Math.min(scan.endOrdinal(), dataset.getRowCount()));
  }

  /**
   * Tells whether a row from {@code fromOrdinal} on can have an event time in [minTime, maxTime].
   */
  boolean mayOverlapEventTimes(Dataset dataset, long fromOrdinal, long minTime, long maxTime) {
    List<SegmentRef> appended =
        segments.listSegments(dataset.datasetId(), fromOrdinal, MAX_COMPARED_SEGMENT_COUNT);
    return appended.size() == MAX_COMPARED_SEGMENT_COUNT
        || appended.stream()
            .anyMatch(segment -> segment.statistics().overlapsEventTimes(minTime - 1, maxTime));
  }

  /** Returns the bytes of all generations of each dataset, counting a shared segment once. */
  Map<String, Long> countBytesByName(Predicate<String> nameFilter) {
    return namesByGenerationId.entrySet().stream()
        .filter(each -> nameFilter.test(each.getValue()))
        .collect(
            Collectors.groupingBy(
                Map.Entry::getValue,
                Collectors.summingLong(each -> segments.countOwnBytes(each.getKey()))));
  }

  private void indexDataset(Dataset dataset) {
    if (namesByGenerationId.put(dataset.datasetId(), dataset.name()) == null) {
      packs.addGeneration(dataset.datasetId());
      generationIdsByStatedId.put(
          StatedTimes.deriveDatasetId(dataset.datasetId()), dataset.datasetId());
    }
    Dataset known = datasetsByName.get(dataset.name());
    if (known == null || dataset.generation() >= known.generation()) {
      datasetsByName.put(dataset.name(), dataset.withSchema(Schema.of()));
      schemas.put(dataset.name(), dataset.content().schema());
    }
  }
}
