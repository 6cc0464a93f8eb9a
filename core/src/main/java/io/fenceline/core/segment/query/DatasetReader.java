package io.fenceline.core.segment.query;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.query.VersionCursor.Version;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a dataset's record versions from its segments, with bounded heap. Each method passes
 * non-empty batches to {@code consumer} in order; the consumer stops it by throwing. One instance
 * serves one request. Not thread-safe.
 */
public final class DatasetReader implements AutoCloseable {
  private static final int OUTPUT_ROW_COUNT = 8192;
  private static final int PENDING_ROW_COUNT = 64;
  private static final int SORTED_FIELD_COUNT = 1 << 22;
  private static final int FIXED_FIELD_COUNT = 6;
  private static final long MAX_HEAP_BYTES = 32 << 20;

  /** Bounds the strings of the rows that are sorted, or passed on, together. */
  private static final long MAX_STRING_BYTES = 4 << 20;

  private final Schema schema;
  private final List<SegmentRef> segments;
  private final SegmentLoader loader;
  private final ScratchMemory scratchMemory;
  private final List<Segment> cursorSegments = new ArrayList<>();
  private final IdentityHashMap<Segment, Arena> arenasBySegment = new IdentityHashMap<>();
  private RecordBatchBuilder output;
  private long heapBytes;
  private long outputStringBytes;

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
    List<SegmentRef> sorted =
        segments.stream()
            .filter(each -> each.statistics().minOrdinal() < endOrdinal)
            .sorted(Comparator.comparingLong(each -> each.statistics().minOrdinal()))
            .toList();
    var unfinished = new ArrayDeque<>(sorted);
    Map<SegmentRef, Segment> retained = new HashMap<>();
    long maxRangeSize = SORTED_FIELD_COUNT / (FIXED_FIELD_COUNT + schema.columns().size());
    long rangeSize = maxRangeSize;
    long start = 0;
    while (start < endOrdinal && !unfinished.isEmpty()) {
      start = Math.max(start, unfinished.getFirst().statistics().minOrdinal());
      var range =
          new OrdinalRange(
              start, Math.min(endOrdinal, start + rangeSize), new RecordBatchBuilder(schema));
      List<SegmentRef> overlapping =
          unfinished.stream()
              .takeWhile(each -> each.statistics().minOrdinal() < range.end)
              .toList();
      long stringBytes = collectRows(range, overlapping, retained);
      if (range.isOversized(stringBytes)) {
        rangeSize = Math.ceilDiv(rangeSize, 4);
        continue;
      }
      overlapping.forEach(_ -> unfinished.removeFirst());
      for (SegmentRef reference : overlapping.reversed()) {
        if (!range.includesEnd(reference)) {
          unfinished.addFirst(reference);
        } else if (retained.containsKey(reference)) {
          Segment finished = retained.remove(reference);
          finished.verifyReads();
          Optional.ofNullable(arenasBySegment.remove(finished)).ifPresent(Arena::close);
        }
      }
      if (range.end == endOrdinal) {
        retained.values().forEach(Segment::verifyReads);
      }
      range.emitRows(consumer);
      start = range.end;
      if (stringBytes < MAX_STRING_BYTES / 4) {
        rangeSize = Math.min(maxRangeSize, 2 * rangeSize);
      }
    }
  }

  /** Returns the bytes of the range's strings, and stops before it decodes too many. */
  private long collectRows(
      OrdinalRange range, List<SegmentRef> references, Map<SegmentRef, Segment> retained) {
    long stringBytes = 0;
    for (SegmentRef reference : references) {
      Segment segment =
          Objects.requireNonNullElseGet(retained.get(reference), () -> loader.load(reference));
      int[] rows = range.selectRows(segment);
      stringBytes += segment.countStringBytes(rows);
      if (range.isOversized(stringBytes) || !range.includesEnd(reference)) {
        retained.computeIfAbsent(reference, _ -> retainSegment(segment));
      }
      if (range.isOversized(stringBytes)) {
        break;
      }
      range.rows.addBatch(segment.gatherBatch(rows));
    }
    return stringBytes;
  }

  /** Collects the rows with an ordinal in [start, end). */
  private record OrdinalRange(long start, long end, RecordBatchBuilder rows) {
    boolean includesEnd(SegmentRef segment) {
      return segment.statistics().maxOrdinal() < end;
    }

    boolean isOversized(long stringBytes) {
      return stringBytes > MAX_STRING_BYTES && end - start > 1;
    }

    int[] selectRows(Segment segment) {
      return IntStream.range(0, segment.getStatistics().rowCount())
          .filter(row -> {
            long ordinal = segment.getOrdinal(row);
            return ordinal >= start && ordinal < end;
          })
          .toArray();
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

  @SuppressWarnings("MustBeClosedChecker") // close() closes all arenas.
  private Segment retainSegment(Segment segment) {
    heapBytes += segment.getMemory().byteSize();
    if (heapBytes <= MAX_HEAP_BYTES || segment.getMemory().isNative()) {
      return segment;
    }
    Arena arena = Arena.ofShared();
    Segment spilled =
        scratchMemory
            .withArena(arena)
            .openSegment(
                segment.getMemory().toArray(ValueLayout.JAVA_BYTE), segment.getStatistics());
    arenasBySegment.put(spilled, arena);
    return spilled;
  }

  /** Frees the disk space of the spilled segments. */
  @Override
  public void close() {
    arenasBySegment.values().forEach(Arena::close);
    arenasBySegment.clear();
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
    for (ValueColumn column : batch.columns()) {
      if (column.type() == ColumnType.STRING && column.getValue(row) instanceof String text) {
        outputStringBytes += text.length();
      }
    }
    if (outputStringBytes >= MAX_STRING_BYTES
        || (pendingCount == PENDING_ROW_COUNT && copyPendingRows() == OUTPUT_ROW_COUNT)) {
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
    outputStringBytes = 0;
    RecordBatch batch = output.build();
    output = new RecordBatchBuilder(schema, batch.rowCount());
    if (batch.rowCount() > 0) {
      consumer.accept(batch);
    }
  }
}
