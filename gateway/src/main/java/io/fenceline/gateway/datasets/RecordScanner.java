package io.fenceline.gateway.datasets;

import io.fenceline.core.BlobRef;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.core.segment.query.DatasetReader;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads a dataset's record versions from the stores, across compactions. A scan whose schema has
 * {@link TimeColumns#STATED_TIME} also reads the versions that no view includes. Thread-safe.
 */
public final class RecordScanner {
  /** A reader retains or sorts 32 MiB, and loads one more segment. */
  private static final long MAX_SCAN_BYTE_COUNT = (32 << 20) + BlobRef.MAX_BYTE_COUNT;

  private static final int FIXED_FIELD_COUNT = 6;

  private static final int MAX_MANIFEST_COUNT = 10;

  /** An export lists the segments of this many rows at a time. */
  private static final long LISTED_ROW_COUNT = 1L << 31;

  /** A stored string is also decoded, quoted and encoded. */
  private static final int STRING_EXPANSION = 8;

  private final ClusterClients cluster;

  public RecordScanner(ClusterClients cluster) {
    this.cluster = cluster;
  }

  /** Returns the memory that the caller of a scan must reserve. */
  public long estimateScanBytes(DatasetInfo dataset) {
    long fieldCount = (long) FIXED_FIELD_COUNT + dataset.schema().columns().size();
    long byteCount = 2 * Long.BYTES * fieldCount * dataset.statistics().rowCount();
    if (byteCount < MAX_SCAN_BYTE_COUNT && dataset.schema().hasStringColumn()) {
      byteCount +=
          STRING_EXPANSION
              * readSegments(
                  dataset,
                  SegmentFilter.ALL,
                  segments ->
                      segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum());
    }
    return Math.min(MAX_SCAN_BYTE_COUNT, byteCount);
  }

  /** Reads the selected versions, by key, event time, record id and known time. */
  public void readVersions(DatasetInfo dataset, RecordQuery query, Consumer<RecordBatch> consumer) {
    scanSegments(
        dataset,
        createFilter(query),
        segments -> runReader(dataset, segments, reader -> reader.readVersions(query, consumer)));
  }

  /** Reads the view at the query's as-of time, by key, event time and record id. */
  public void readView(DatasetInfo dataset, RecordQuery query, Consumer<RecordBatch> consumer) {
    scanSegments(
        dataset,
        createFilter(query),
        segments -> runReader(dataset, segments, reader -> reader.readView(query, consumer)));
  }

  /** Reads the versions that {@code dataset} counts, in append order. */
  void readInAppendOrder(DatasetInfo dataset, Consumer<RecordBatch> consumer) {
    long endOrdinal = dataset.statistics().rowCount();
    var nextOrdinal = new AtomicLong();
    Consumer<RecordBatch> resumingConsumer =
        batch -> {
          int fromRow = countRowsBelow(batch, nextOrdinal.get());
          int toRow = batch.rowCount();
          if (fromRow < toRow) {
            boolean isWhole = toRow - fromRow == batch.rowCount();
            consumer.accept(
                isWhole
                    ? batch
                    : new RecordBatchBuilder(batch.schema())
                        .addRows(batch, fromRow, toRow)
                        .build());
            nextOrdinal.set(batch.ordinals()[toRow - 1] + 1);
          }
        };
    for (long start = 0; start < endOrdinal; start += LISTED_ROW_COUNT) {
      long end = Math.min(endOrdinal, start + LISTED_ROW_COUNT);
      scanSegments(
          dataset,
          SegmentFilter.ALL.withOrdinals(start, end),
          segments ->
              runReader(
                  dataset,
                  segments.stream()
                      .filter(each -> each.statistics().maxOrdinal() >= nextOrdinal.get())
                      .toList(),
                  reader -> reader.readInAppendOrder(end, resumingConsumer)));
    }
  }

  private static SegmentFilter createFilter(RecordQuery query) {
    return SegmentFilter.ofEventTimes(query.afterEventTime(), query.throughEventTime());
  }

  private static int countRowsBelow(RecordBatch batch, long ordinal) {
    int index = Arrays.binarySearch(batch.ordinals(), 0, batch.rowCount(), ordinal);
    return index >= 0 ? index : -index - 1;
  }

  /** A scan in key order loads every segment before its first row, so a repeat repeats no row. */
  private void scanSegments(
      DatasetInfo dataset, SegmentFilter filter, Consumer<List<SegmentRef>> scan) {
    readSegments(
        dataset,
        filter,
        segments -> {
          scan.accept(segments);
          return segments;
        });
  }

  /** Repeats {@code reader} on a new manifest if compaction has retired a segment. */
  public <T> T readSegments(
      DatasetInfo dataset, SegmentFilter filter, Function<List<SegmentRef>, T> reader) {
    return readSegments(dataset, filter, Integer.MAX_VALUE, reader);
  }

  /** Lists at least {@code maxCount + 1} segments if {@code filter} selects that many. */
  public <T> T readSegments(
      DatasetInfo dataset,
      SegmentFilter filter,
      int maxCount,
      Function<List<SegmentRef>, T> reader) {
    for (int manifestCount = 1; ; manifestCount++) {
      try {
        return reader.apply(
            cluster
                .catalog()
                .createManifestReader(dataset.datasetId(), filter, maxCount)
                .readManifest()
                .segments());
      } catch (FencelineException e) {
        if (!e.getErrorCode().isMissingBlob() || manifestCount == MAX_MANIFEST_COUNT) {
          throw e;
        }
      }
    }
  }

  public Segment loadSegment(SegmentRef segment) {
    return Segment.open(cluster.blobs().read(segment.blob()), segment.statistics());
  }

  /** As {@link #loadSegment}, but a large segment has only its keys and times. */
  public Segment loadSegmentTimes(SegmentRef segment) {
    if (segment.statistics().index() == null) {
      return loadSegment(segment);
    }
    SegmentIndex index = cluster.blobs().readSegmentIndex(segment);
    SegmentIndex.Part part = index.getBaseAndTimePart();
    byte[] content = cluster.blobs().readRanges(segment.blob(), part.ranges(), part::hasContent);
    return index.openParts(
        Map.of(part, MemorySegment.ofArray(content)), segment.statistics(), () -> {});
  }

  private void runReader(
      DatasetInfo dataset, List<SegmentRef> segments, Consumer<DatasetReader> read) {
    try (var reader =
        new DatasetReader(
            dataset.schema(),
            dataset.schema().columns().contains(TimeColumns.STATED_TIME)
                ? segments.stream().map(SegmentRef::toCompleteView).toList()
                : segments,
            this::loadSegment,
            new ScratchMemory(cluster.node().getDataDirectory()))) {
      read.accept(reader);
    }
  }
}
