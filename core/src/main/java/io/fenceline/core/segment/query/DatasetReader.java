package io.fenceline.core.segment.query;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.query.VersionCursor.Version;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a dataset's record versions from its segments, with bounded heap. Each method passes
 * non-empty batches to {@code consumer} in order; the consumer stops it by throwing. One instance
 * serves one request. Not thread-safe.
 */
public final class DatasetReader {
  private static final int OUTPUT_ROW_COUNT = 8192;
  private static final int PENDING_ROW_COUNT = 64;
  private static final int SORTED_FIELD_COUNT = 1 << 22;
  private static final int FIXED_FIELD_COUNT = 6;
  private static final long MAX_HEAP_BYTES = 32 << 20;

  private final Schema schema;
  private final List<SegmentRef> segments;
  private final SegmentLoader loader;
  private final ScratchMemory scratchMemory;
  private final List<Segment> cursorSegments = new ArrayList<>();
  private RecordBatchBuilder output;
  private long heapBytes;

  // The rows that are not copied to the output yet.
  private final RecordBatch[] pendingBatches = new RecordBatch[PENDING_ROW_COUNT];
  private final int[] pendingRows = new int[PENDING_ROW_COUNT];
  private int pendingCount;

  /** Creates a reader that moves open segments to {@code scratchMemory} once they pass 32 MiB. */
  public DatasetReader(
      Schema schema, List<SegmentRef> segments, SegmentLoader loader, ScratchMemory scratchMemory) {
    this.schema = schema;
    this.segments = segments;
    this.loader = loader;
    this.scratchMemory = scratchMemory;
    output = new RecordBatchBuilder(schema);
  }

  /** Reads every selected version, by (key, event time, record id, known time, append order). */
  public void readVersions(RecordQuery query, Consumer<RecordBatch> consumer) {
    PriorityQueue<Version> heads = openCursors(query);
    while (!heads.isEmpty()) {
      Version version = removeFirst(heads);
      emitRow(version.batch(), version.row(), consumer);
    }
    cursorSegments.forEach(Segment::verifyReads);
    flushOutput(consumer);
  }

  /** Reads the view at the query's as-of time, by (key, event time, record id). */
  public void readView(RecordQuery query, Consumer<RecordBatch> consumer) {
    PriorityQueue<Version> heads = openCursors(query);
    while (!heads.isEmpty()) {
      Version version = removeFirst(heads);
      boolean isNewest =
          heads.isEmpty() || Version.RECORD_ORDER.compare(version, heads.element()) != 0;
      if (isNewest && !version.batch().deleted()[version.row()]) {
        emitRow(version.batch(), version.row(), consumer);
      }
    }
    cursorSegments.forEach(Segment::verifyReads);
    flushOutput(consumer);
  }

  /** Reads the versions before {@code endOrdinal} in append order. */
  public void readInAppendOrder(long endOrdinal, Consumer<RecordBatch> consumer) {
    var unopened =
        new PriorityQueue<SegmentRef>(
            Comparator.comparingLong(each -> each.statistics().minOrdinal()));
    unopened.addAll(segments);
    List<Segment> open = new ArrayList<>();
    long rangeSize = SORTED_FIELD_COUNT / (FIXED_FIELD_COUNT + schema.columns().size());
    for (long start = 0;
        start < endOrdinal && !(unopened.isEmpty() && open.isEmpty());
        start += rangeSize) {
      var range =
          new OrdinalRange(
              start, Math.min(endOrdinal, start + rangeSize), new RecordBatchBuilder(schema));
      open.forEach(range::collectRows);
      open.stream().filter(range::includesEnd).forEach(Segment::verifyReads);
      open.removeIf(range::includesEnd);
      while (!unopened.isEmpty() && unopened.element().statistics().minOrdinal() < range.end) {
        Segment segment = loader.load(unopened.remove());
        range.collectRows(segment);
        if (!range.includesEnd(segment)) {
          open.add(retainSegment(segment));
        }
      }
      if (range.end == endOrdinal) {
        open.forEach(Segment::verifyReads);
      }
      range.emitRows(consumer);
    }
  }

  /** Collects the rows with an ordinal in [start, end). */
  private record OrdinalRange(long start, long end, RecordBatchBuilder rows) {
    boolean includesEnd(Segment segment) {
      return segment.getStatistics().maxOrdinal() < end;
    }

    void collectRows(Segment segment) {
      int[] selected =
          IntStream.range(0, segment.getStatistics().rowCount())
              .filter(row -> {
                long ordinal = segment.getOrdinal(row);
                return ordinal >= start && ordinal < end;
              })
              .toArray();
      rows.addBatch(segment.gatherBatch(selected));
    }

    void emitRows(Consumer<RecordBatch> consumer) {
      RecordBatch batch = rows.build();
      int[] order = sortRows(batch);
      for (int from = 0; from < order.length; from += OUTPUT_ROW_COUNT) {
        int to = Math.min(order.length, from + OUTPUT_ROW_COUNT);
        consumer.accept(new RowSelection(Arrays.copyOfRange(order, from, to)).gatherRows(batch));
      }
    }

    /** A counting sort by ordinal. */
    private int[] sortRows(RecordBatch batch) {
      long[] ordinals = batch.ordinals();
      int[] order = new int[batch.rowCount()];
      long maxOrdinal = Arrays.stream(ordinals, 0, order.length).max().orElse(start);
      int[] positions = new int[(int) (maxOrdinal - start) + 2];
      for (int row = 0; row < order.length; row++) {
        positions[(int) (ordinals[row] - start) + 1]++;
      }
      for (int index = 1; index < positions.length; index++) {
        positions[index] += positions[index - 1];
      }
      for (int row = 0; row < order.length; row++) {
        order[positions[(int) (ordinals[row] - start)]++] = row;
      }
      return order;
    }
  }

  private PriorityQueue<Version> openCursors(RecordQuery query) {
    var heads = new PriorityQueue<>(Version.VERSION_ORDER);
    for (SegmentRef segment : segments) {
      SegmentStatistics statistics = segment.statistics();
      if (statistics.overlapsEventTimes(query.afterEventTime(), query.throughEventTime())
          && statistics.minKnownTime() <= query.asOfTime()) {
        Segment loaded = loader.load(segment);
        if (new VersionCursor(loaded, query).readNext() != null) {
          cursorSegments.add(retainSegment(loaded));
          addNext(heads, new VersionCursor(cursorSegments.getLast(), query));
        }
      }
    }
    return heads;
  }

  private Segment retainSegment(Segment segment) {
    heapBytes += segment.getMemory().byteSize();
    if (heapBytes <= MAX_HEAP_BYTES || segment.getMemory().isNative()) {
      return segment;
    }
    return scratchMemory.openSegment(
        segment.getMemory().toArray(ValueLayout.JAVA_BYTE), segment.getStatistics());
  }

  private static Version removeFirst(PriorityQueue<Version> heads) {
    Version first = heads.remove();
    addNext(heads, first.cursor());
    return first;
  }

  private static void addNext(PriorityQueue<Version> heads, VersionCursor cursor) {
    Version next = cursor.readNext();
    if (next != null) {
      heads.add(next);
    }
  }

  private void emitRow(RecordBatch batch, int row, Consumer<RecordBatch> consumer) {
    pendingBatches[pendingCount] = batch;
    pendingRows[pendingCount++] = row;
    if (pendingCount == PENDING_ROW_COUNT && copyPendingRows() == OUTPUT_ROW_COUNT) {
      flushOutput(consumer);
    }
  }

  /** Returns the output's row count. */
  private int copyPendingRows() {
    output.gatherRows(pendingBatches, pendingRows, pendingCount);
    pendingCount = 0;
    return output.getRowCount();
  }

  private void flushOutput(Consumer<RecordBatch> consumer) {
    copyPendingRows();
    RecordBatch batch = output.build();
    output = new RecordBatchBuilder(schema, batch.rowCount());
    if (batch.rowCount() > 0) {
      consumer.accept(batch);
    }
  }
}
