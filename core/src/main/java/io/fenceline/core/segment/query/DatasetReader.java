package io.fenceline.core.segment.query;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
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
  static final int OUTPUT_ROW_COUNT = 8192;
  private static final int SORTED_FIELD_COUNT = 1 << 22;
  private static final int FIXED_FIELD_COUNT = 6;
  private static final long MAX_HEAP_BYTES = 32 << 20;

  /** Bounds the strings of the rows that are sorted, or passed on, together. */
  static final long MAX_STRING_BYTES = 4 << 20;

  private final Schema schema;
  private final List<SegmentRef> segments;
  private final SegmentLoader loader;
  private final ScratchMemory scratchMemory;
  private final List<Segment> cursorSegments = new ArrayList<>();
  private final IdentityHashMap<Segment, Arena> arenasBySegment = new IdentityHashMap<>();
  private long heapBytes;

  /** Creates a reader that moves open segments to {@code scratchMemory} once they pass 32 MiB. */
  public DatasetReader(
      Schema schema, List<SegmentRef> segments, SegmentLoader loader, ScratchMemory scratchMemory) {
    this.schema = schema;
    this.segments = segments;
    this.loader = loader;
    this.scratchMemory = scratchMemory;
  }

  /** Reads every selected version, by (key, event time, record id, known time, append order). */
  public void readVersions(RecordQuery query, Consumer<RecordBatch> consumer) {
    mergeSegments(query, false, consumer);
  }

  /** Reads the view at the query's as-of time, by (key, event time, record id). */
  public void readView(RecordQuery query, Consumer<RecordBatch> consumer) {
    mergeSegments(query, true, consumer);
  }

  /** A cursor leaves the queue for as long as its rows precede those of all others. */
  private void mergeSegments(RecordQuery query, boolean isView, Consumer<RecordBatch> consumer) {
    var output = new RowCollector(schema, consumer);
    PriorityQueue<VersionCursor> cursors = openCursors(query, isView);
    while (!cursors.isEmpty()) {
      VersionCursor cursor = cursors.remove();
      VersionCursor rival = cursors.peek();
      boolean hasRow;
      do {
        RecordBatch chunk = cursor.getChunk();
        int row = cursor.getRow();
        hasRow = cursor.advanceRow();
        boolean isHidden =
            isView
                && (chunk.deleted()[row]
                    || (hasRow && cursor.isAtRecord(chunk, row))
                    || (rival != null && rival.isAtRecord(chunk, row)));
        if (!isHidden) {
          output.addRow(chunk, row);
        }
      } while (hasRow && (rival == null || cursor.compareTo(rival) < 0));
      if (hasRow) {
        cursors.add(cursor);
      }
    }
    cursorSegments.forEach(Segment::verifyReads);
    output.flushRows();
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

  private PriorityQueue<VersionCursor> openCursors(RecordQuery query, boolean isView) {
    var cursors = new PriorityQueue<VersionCursor>();
    for (SegmentRef segment : segments) {
      SegmentStatistics statistics = segment.statistics();
      if (statistics.overlapsEventTimes(query.afterEventTime(), query.throughEventTime())
          && statistics.minKnownTime() <= query.asOfTime()) {
        Segment loaded = loader.load(segment);
        if (new VersionCursor(loaded, query, isView).advanceRow()) {
          cursorSegments.add(retainSegment(loaded));
          var cursor = new VersionCursor(cursorSegments.getLast(), query, isView);
          if (cursor.advanceRow()) {
            cursors.add(cursor);
          }
        }
      }
    }
    return cursors;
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
}
